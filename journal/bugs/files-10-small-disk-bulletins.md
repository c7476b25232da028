# Queued bulletins took the room of their own keys

**Found by.** An independent tester (a model), on real processes.

**How it showed.** On a disk of 256 MiB, all 420 accepted messages waited as `disk_full`, and none ever left.

**Cause.** The room for a bulletin's one key was checked when it was accepted, and not kept.

**Fix.** It is kept for as long as any of its messages has no key.

**Test.** `tests/bugs/files/small_disk_bulletins.py`, the tester's.

**Cost.** On a small disk, fewer bulletins can queue.
