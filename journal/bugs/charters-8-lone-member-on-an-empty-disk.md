# A lone member that had lost its disk waited for good, and `doctor` advised what was already so

**Found by.** An independent tester (a model), on real processes.

**How it showed.** It polled for other members, and `doctor` said to set `has_company = false`.

**Cause.** An empty member has no list of members, and must get one from another. The advice knew only the case of a member that has its data.

**Fix.** `doctor` now says to restore a backup, or to delete `member.toml` and start empty. The member does not do that by itself: its `member.toml` may be old, and it would then be a second copy of an office that has members.

**Test.** `tests/bugs/members/lone_member_on_empty_disk_waits.py` follows the advice, and failed on the code before.

**Cost.** None.
