# A member cannot restart itself once its program was replaced

**Found by.** An independent tester (a model).

**How it showed.** The program file was replaced, as an upgrade does. When the other two members restarted, the third exited with "cannot start again".

**Cause.** It ran the path that the system gave for its program, which then ends in " (deleted)".

**Fix.** It runs `/proc/self/exe`, and puts its name back for `ps`. So it also stays the version that it was.

**Test.** `tests/bugs/operators/restart_needs_old_program.py`.

**Cost.** None.
