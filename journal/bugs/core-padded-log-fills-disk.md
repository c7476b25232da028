# The log's padding takes a nearly full disk while a member is down

**Found by.** An independent tester (a model), reading [the fix for torn blocks](ops-torn-log-at-members.md), which caused it.

**How it showed.** With sends at 507 and one member down, each retry took 4 KiB of log. The survivors reached 0 bytes free, and the office stopped.

**Cause.** That fix limited the padded entries to 16,384, which is 64 MiB: all of the largest reserve. We had thought of the growth, and not of the reserve.

**Fix.** Entries go to the packed archive once their blocks could take a sixteenth of the free disk.

**Test.** `tests/bugs/room/padded_log_fills_disk.py`, also with `--large`.

**Cost.** More files of archive on a disk with under 1 GiB free. The last two or three seconds of entries are still padded, and a member that does reach 0 bytes still needs some freed by hand.
