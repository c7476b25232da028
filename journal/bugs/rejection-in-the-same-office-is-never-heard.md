# Mail to a colleague that is turned down goes on reading `delivered`

Found by two independent testers (models) in 0.7.0. It came with bd698029, which sends rejections as parcels.

**Promise.** Mail that its recipient turns down reads `rejected` (docs/api.md), and a count beside Sent shows it (docs/page.md).

**How it shows.** An office sends to itself, as a personal link does for a colleague. The message is rejected. It reads `delivered` after 100 s and after a restart, and the outbox does not empty. 0.6 read `rejected` at once.

**Cause.** A rejection's words now go back in a parcel. `dispose` (crates/protocol/src/mailbox/mailroom.rs) refuses any parcel whose sender is its recipient. Until the words are heard, acks call the message uncollected.

**Fix.** Such a parcel is opened if this office is also its carrier. An office leaves no note for itself at its mailbox, which would refuse it.

**Test.** `states/rejection_in_the_same_office_is_never_heard.py`
