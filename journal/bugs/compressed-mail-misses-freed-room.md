# Compressed mail makes a nearly empty disk read `recipient_full`, and more disk does not end that

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** Mail that waits as `recipient_full` "resumes within 2 s of there being room" (docs/limits.md). "Free space in any other way: the office resumes by itself within seconds" (docs/store.md).

**Trigger.** Plain use. Mail with `compress=true` lies uncollected. It takes 40 MiB of a disk of 2.7 GB, and is 2.6 GB when expanded. The disk then grows to 20 GB.

**How it shows.** Later mail reads `recipient_full` with 2.6 GB free. It still does 60 s after the disk has grown. 3 of 3 runs in which the disk grew after the recipient's first minute. In 3 runs in which it grew sooner, the mail moved at about the end of that minute. The control passes.

**Cause.** `Cursors::deliver` (crates/protocol/src/order/cursors.rs) counts a message at its expanded length. `RoomReporter::is_short` (office/inbox_room.rs) goes by the stored bytes. So the store thinks that nobody can be waiting, and stops measuring the disk. By the code, an idle store next wakes in an hour.

**Fix.** A message counts by its stored length. A file's pieces still count by the length that the file announces, so `RoomReporter::is_short` now allows for that too.

**Cost.** A sender may leave more compressed mail uncollected.

**Test.** `compressed_mail_misses_freed_room.py`
