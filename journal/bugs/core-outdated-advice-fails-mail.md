# The advice to a founder that had run alone failed the group's mail

**Found by.** An independent tester (a model), reading [the first fix for that founder](known-3-old-founder-serves-alone.md).

**How it showed.** Running it alone until its outbox was empty, as it said, made all 10 messages that the group had queued fail as `superseded`. And
its service started it again, whereupon it served alone for a moment each time.

**Cause.** The lone run spoke to the recipient with a later epoch. The refusal was kept only in memory.

**Fix.** It marks its `data` and starts no more. The advice is to move that aside, keep it, and send again what the office does not list.

**Test.** `tests/bugs/members/k3_old_founder_serves_offline.py` needs the second start to be refused, and `k3_old_founder_serves_alone.py` follows the advice.

**Cost.** What the founder accepted alone must be sent again.
