# A file that changes while it is sent keeps its spares

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The advised repeat then got 507.

**Cause.** `give_up` cancels one piece at a time, and spares go only if the first piece and a stopped one are in one call.

**Fix.** `send` looks up all pieces of the file. If one is certainly lacking, it cancels the others with `erase_spare=true`. If an earlier `send` has handed over the whole
file, it leaves that alone and says so.

**Test.** `tests/bugs/room/changed_file_keeps_spares.py`, which failed before.

**Cost.** None.

**Not taken.** Cancelling them in one call would not do if all have arrived.

**What is left.** By reading, a piece that is on its way then, and still arrives, keeps its spare like [those of a `send` that was cut off](copies-2-late-cancel-erases-a-spare.md).
