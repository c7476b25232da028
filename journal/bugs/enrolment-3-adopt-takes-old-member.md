# `key adopt` took one member's old data for the office's

**Found by.** An independent tester (a model).

**How it showed.** The first of three members to be stopped was adopted. The 20 messages accepted after it gave 404, with no warning.

**Cause.** It refused only a store that listed content elsewhere, so an old or empty one passed.

**Fix.** Adoption, and a start without `member.toml`, refuse the store of a group of more than one, and point to a backup. An adopted store
always claims a new epoch.

**Test.** `tests/bugs/reissues/adopt_takes_old_member.py`.

**Cost.** An office of members changes its key by a backup, which must be taken while they still run.
