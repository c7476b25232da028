# A member's start repairs a bad page, and mail fails at all members

**Found by** an independent tester (a model).

**How it showed.** One bit had flipped in one member's catalog of copies. It started, took no snapshot, and one of five accepted notes failed as `corrupt`. `splitmesh repair` did the same for a ledger.

**Cause.** The start rebuilt the database past its checksums, and trusted it if no sealed row was lost. A row's number is not sealed, and a zeroed row passed as a tombstone. The copy had good checksums, so the member took its own loss for everybody's.

**Fix.** A member with company repairs nothing at its start, and copies a database. What `repair` leaves serves only as a last resort. See [the decision](../one-members-damage.md).

**Test.** `members/start_keeps_damage_and_fails_mail.py`, `members/repair_defers_to_a_sound_member.py` and `members/one_members_bad_block.py`.
