# The upgrade from 0.4 dropped all held mail

**Found by.** An independent tester (a model).

**How it showed.** A plain recipient got that mail two shifts late. An office of members had not got it after six, and its sender read `held` throughout.

**Cause.** [Signing mail](weak-27-thief-forges-mail-to-its-victim.md) made a parcel with no signature count as lost, on the guess that sealing it again
was a small cost. It takes two more shifts at best, and relies on receipts.

**Fix.** Signed parcels have a kind of their own. One of the old kind is taken if it comes from the mailbox that the roster gives the recipient.

**Test.** `tests/bugs/signed/upgrade_drops_held_mail.py`, and the hostile `an_unsigned_parcel_is_not_taken_from_just_any_office`.

**Cost.** A thief of an office's key who also controls its mailbox, or another that the delegate allows it, can still forge mail to it.
`an_offices_own_key_and_its_mailbox_forge_no_mail_to_it` is expected to fail. Taking the old kind only in an upgraded store, and only for a parcel's life
of 30 days, would end that. It needs a date in the store's header, and was not tried.
