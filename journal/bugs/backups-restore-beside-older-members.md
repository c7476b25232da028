# `restore` did not see running members of another version

**Found by.** An independent tester (a model).

**How it showed.** From reading. With the other members still on the earlier version, a restore would have made a second office beside them.

**Cause.** It took a survey that nobody answered for a group that had stopped. Versions do not hear each other, and a paused member says
nothing.

**Fix.** It also refuses while another member's port takes a connection.

**Test.** `tests/bugs/backups/restore_beside_older_members.py`.

**Cost.** Up to 2 s for each member whose machine is gone.
