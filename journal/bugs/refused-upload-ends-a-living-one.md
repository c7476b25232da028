# A new upload that gets 507 still ends the earlier one

**Fixed.** Found by an independent tester (a model). Commit `e673ebab` made it.

**Promise.** [The API's guide](../../docs/api.md): an unfinished upload can be resumed, and "gives way to a new one under its key that lacks room". Here it gives way to nothing.

**How it shows.** An upload is half done when other mail fills the outbox. A second run of its program asks for a new upload under the same key, and gets 507.
The first then gets 404, and its bytes must cross again. No accepted mail is lost.

**Cause.** `create` (`crates/api/src/outbox/tus.rs`) ends the earlier tries before it knows that this makes enough room.

**Fix.** One command, `MakeWayForUpload`, judges the new upload as if it had the earlier ones' room, and ends those only if it then fits. Mail that comes between that and the next commit can still take the room.

**Test.** `room/refused_upload_ends_a_living_one.py`.
