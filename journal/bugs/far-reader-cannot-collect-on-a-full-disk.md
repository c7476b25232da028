# A far reader cannot collect on a full disk

**Found by** an independent tester (a model).

**Promise.** [The store's guide](../../docs/store.md#a-full-disk): "The inbox can still be read and collected."

**How it shows.** Another program keeps the disk full, as a runaway log does. `POST /v1/collect` gets 507 `disk_full` if its body comes 0.3 s after its headers, even with one id. A near reader gets 204.
If the disk is filled only once, it ends within seconds, when the office gives up its ballast. The slow repeat of an accepted send gets 507 as well, which was seen once.

**Cause.** `Upload::wait_for` in `crates/api/src/http/upload.rs` moves any body to a spool after 0.1 s, and fails if that cannot be written. Answers have a way without the disk.

**Fix.** A spool is read back with no last write. If the disk refuses part of a body of up to 256 KiB, the rest stays in memory. All such rests together take at most a quarter more than the memory for bodies.

**Left.** A file system that cannot even make an empty file still refuses the request.

**Test.** `room/far_reader_cannot_collect_on_a_full_disk.py`.
