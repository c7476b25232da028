# An upgrade spreads one member's damaged row

**Found by** an independent tester (a model).

**How it showed.** One of three members of 0.5 had a flipped bit. After the upgrade a note failed as `corrupt`, or the others copied the damaged database, and the last sound one was outvoted.

**Cause.** The upgrade buried rows that it could not read, which changes no digest. The members also drop their logs and copy the furthest database, whatever its state.

**Fix.** Each member reads all of its database before they agree to upgrade. A damaged one says so, a sound voter applies its own log as far, and the damaged one copies that. See [the decision](../one-members-damage.md).

**Test.** `upgrades/upgrade_fails_mail_for_one_members_ledger.py` and `upgrades/upgrade_spreads_one_members_damage.py`.
