# After the upgrade, a restored sender reported collected mail as surely failed

**Found by.** An independent tester (a model), on real processes. [Our fix for twins](record3-6-twin-with-older-mail-repeats.md#an-original-with-many-channels) caused it.

**How it showed.** The message read `superseded` with no `maybe_delivered`, which says that it is safe to send again.

**Cause.** An old incarnation's number was built from the cursors that were forgotten now. Version 0.4 had forgotten later ones with no number. The ack gave that number in place of the floor, and the sender took a skip above it for certain.

**Fix.** Once a floor has passed an incarnation, the ack doubts all its skips, as it did before. The number still decides what is delivered.

**Test.** `tests/bugs/upgrades/low_watermark_hides_delivery.py`, which was seen to fail before.

**Cost.** Until a twin that returns has a floor of its own, the mail that it withdraws may read `maybe_delivered`.
