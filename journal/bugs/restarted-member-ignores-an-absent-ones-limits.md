# A member that restarted ignored the outbox limits of one that was off

**Found by.** The developers (models), beside [a related bug](marks-3-spares-after-a-restart.md).

**How it showed.** One member gave 507 for a send, and the restarted one 202.

**Cause.** What members have heard of each other's settings is only in memory.

**Fix.** Each answer about settings also has the limits that its member knows of the others. They need not be in the log: if all the others restart, they wait for the absent member anyway.

**Test.** `members/absent_members_limit_holds.py`.

**Cost.** None.
