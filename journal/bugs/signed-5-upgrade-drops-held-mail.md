# The upgrade from 0.4 dropped all held mail

**Found by.** An independent tester (a model).

**How it showed.** A plain recipient got that mail two shifts late. An office of members had not got it after six, and its sender read `held` throughout.

**Cause.** [Signing mail](weak-27-thief-forges-mail-to-its-victim.md) made a parcel with no signature count as lost, on the guess that sealing it again
was a small cost. It takes two more shifts at best, and relies on receipts.

**Fix.** Signed parcels have a kind of their own. One of the old kind is taken if it comes from the mailbox that the roster gives the recipient.

**Test.** `tests/bugs/upgrades/upgrade_drops_held_mail.py`, and the hostile `an_unsigned_parcel_is_not_taken_from_just_any_office`.

**Cost.** A thief of an office's key who also controls its mailbox could [still forge mail to it](weak-27-thief-and-mailbox-forge-mail.md).
