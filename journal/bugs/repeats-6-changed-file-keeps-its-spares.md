# A file that changes while it is sent keeps its spares

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The advised repeat then got 507.

**Cause.** `give_up` cancels one piece at a time, and spares go only if the first piece and a stopped one are in one call.

**Fix.** None yet. The tester's guess: cancel them in one call. That would not do if all have arrived.

**Test.** `tests/bugs/repeats/changed_file_keeps_spares.py`, expected to fail.
