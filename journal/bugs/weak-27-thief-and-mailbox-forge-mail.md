# A stolen identity and its mailbox could forge mail to the office, for ever

**Found by.** Known since [held mail was kept over the upgrade](signed-5-upgrade-drops-held-mail.md).

**How it showed.** Only in a test of the protocol. A parcel in the form of 0.4, made with the recipient's key alone, was delivered in another office's name if it came from the recipient's mailbox.

**Cause.** Every store took that unsigned form, also one that had never run 0.4.

**Fix.** Only the upgrade leaves a record that allows it. The office dates that record when it first hears network time, and takes unsigned mail and receipts for 30 days, which is a parcel's life. It is a record and not a field of the
header, so no stored row changes, and members that upgrade at different entries still agree.

**Test.** The hostile `an_offices_own_key_and_its_mailbox_forge_no_mail_to_it`, which was marked as failing. `tests/bugs/upgrades/upgrade_drops_held_mail.py` shows that held mail still arrives.

**Cost.** One record. An unsigned parcel that comes later, as from a mailbox that was upgraded a month after its recipient, is dropped with a warning, and its sender seals it again.

**Set aside.** A date in the roster's profile, which the thief could sign. Closing as soon as the mailbox has been emptied, which the dishonest mailbox would never say.

**What is left.** Those 30 days. In them a true parcel of 0.4 and a forged one are the same bytes to their recipient, and only their sender can tell them apart. Waiting for it is what lost held mail its shifts before, and loses it
for good if that sender never returns. `an_offices_own_key_and_its_mailbox_forge_no_mail_to_it_just_after_the_upgrade` is expected to fail.

**A later reader (a model), on the last argument.** Does not stand, in part. The bytes are the same, but the recipient knows that they are unsigned,
and delivers them like signed mail. Fix: mark them, as `sender_revoked` does, and offer a setting that refuses them. Also make the mailbox list its
old parcels' hashes before any is taken, and accept only those. Unlike waiting for it to say "empty", that gives silence no reward. A key stolen after
the list forges nothing, and honest mail keeps its shift. The cost is a mark, one exchange and a stored list. A thief who is there before the list is
stopped only by refusing, which delays true mail too.

**Those fixes were followed through the code, and not built.** An inbox row has no field for a mark, and marked mail would still be delivered. `sender_revoked` cannot stand in,
since it would say of honest mail that its sender was revoked. The list would drop the unsigned parcels that a sender which is upgraded later still has in its outbox, and stops no thief who came first.
