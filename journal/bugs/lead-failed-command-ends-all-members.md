# One command that failed alike at every member ended them all

**Found by.** An independent tester (a model), as a lead.

**How it showed.** A trigger made one sender's delivery fail in every member's database, as damage that all had inherited would. All three exited, and did so again at each start, since the entry was in the log.

**Cause.** Only a client's request could have damage as its outcome. For the office's own commands, damage and `Inconsistent` ended the store's thread.

**Fix.** A conversation's command that fails so is passed over, and that goes into the digest. Its shard gets a new term with the same owner. The log then drops all that was issued behind it,
and the office loads the conversation from the store before it hears that anything is durable. So nothing is acknowledged or sent on the strength of the failed command.
A member that alone has the damage is outvoted, and no longer exits. If two differ, one that has met damage fails its own check.

**Test.** `tests/bugs/members/failed_command_ends_all_members.py`. We found no way to make a running office issue an inconsistent command, so the fault is planted.

**Cost.** While shared damage lasts, that conversation starts over again and again, with the others of its shard, and each time logs an error. That [starved the shard](lead-failing-conversation-starves-its-shard.md) until it got a pause.

**What is left.** The expiry of mail belongs to no conversation, and damage that it meets still ends the member. It reads only live rows, which every start and snapshot checks, so members do not share that.
`tests/bugs/damage/expiry_meets_damage.py` plants it all the same, and is expected to fail.
