# After Ctrl-C, an importer takes half a message for all of it

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** "If `recv` ends, its command is killed with all that it has started", and "Give the command a time limit of its own" (docs/applications.md).

**How it shows.** The command is `FILTER | timeout 300 IMPORTER`. After Ctrl-C the importer sees its input end, and commits what it has. It is a race, so the script tries up to 20 times.

**Cause.** The command shares the process group of `recv`, so the signal ends the filter at once. `timeout` has taken the importer out of that group. The guard acts only once `recv` has gone.

**Fix.** The guard and its command have [a session of their own](../guard-in-its-own-session.md), so only the guard ends any of it. The command can no longer open the terminal.

**Test.** `applications/ctrl_c_leaves_half_a_message.py`
