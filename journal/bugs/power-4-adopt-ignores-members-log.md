# `key adopt` dropped the mail that only a lone member's log had

**Found by.** An independent tester (a model).

**How it showed.** After a power cut and an adoption that exited 0, 14 of about 230 accepted messages gave 404.

**Cause.** A member syncs its database twice a second, and the rest is in `data/group`, which was never read.

**Fix.** Adoption, and a start without `member.toml`, refuse a store whose log has proposals beyond its checkpoint. They say to start that
member once.

**Test.** `tests/bugs/reissues/adopt_ignores_members_log.py`, which follows that advice.

**Cost.** That start needs the former key. Without it, the operator moves `data/group` aside, and is told how many entries that gives up.
