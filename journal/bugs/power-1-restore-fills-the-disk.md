# A restored office filled its disk with zeros

**Found by.** An independent tester (a model).

**How it showed.** A backup of 22 KB, from an office that once had a backlog of 200 MiB, took a disk of 128 MiB to nothing at the first
start.

**Cause.** Content was restored at its old offsets, and the holes between were then zeroed as free space.

**Fix.** Content is packed as it is unpacked, and the rows are rewritten to match. Shredding skips holes.

**Test.** `a_restored_file_of_bodies_is_no_longer_than_its_content` in `store/tests/replacing.rs`;
`tests/bugs/room/restore_fills_the_disk.py`.

**Cost.** A restore rewrites the rows of queued and received mail once.
