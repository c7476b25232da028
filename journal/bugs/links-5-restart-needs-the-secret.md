# A member with a locked key exits when the other two restart

**Found by.** An independent tester (a model).

**How it showed.** The stick with the key's secret was taken out after the start, as it must be. At the next new incarnation the member exited, and could not start.

**Cause.** A new incarnation replaces the process, and the unlocked key lived only in its memory.

**Fix.** The key is handed to the new process through a pipe. It is never in a file or in the environment.

**Test.** `tests/bugs/access/restart_needs_secret.py`.

**Cost.** None.
