# `member replace` lost mail with no `--lose-mail`, even if it was refused

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** "`replace` and `remove` refuse a dead member that may have such a copy" (docs/members.md).

**Trigger.** Two of three members accept mail while the third is off. One of the two then loses its disk, and the other is off with a sound one. `member list` advises replacing that one.

**How it shows.** The command exits 0, and the office no longer knows that mail. When the replaced machine starts, it erases the only copy.
The same happens if the command was refused for lack of a majority, and the empty member starts before the sound one.

**Cause.** The command declares the member dead before anything is checked, and a refusal does not take that back. The start rule then goes on from an old log and an empty one. The check for last copies reads only that old database.

**Fix.** Without `--lose-mail`, the command declares nobody dead while the voters that are silent or have an empty disk are a majority. It says so, and names the flag.

**Cost.** One of three that is left beside an empty member needs the flag, even if it lacks nothing. So may one beside a member too damaged to know its group.

**Left.** A disk that has gone back to an old copy, and is not empty, looks like one that has only rebooted.

**Tests.** `members/replace_erases_the_last_copy.py` and `members/refused_replace_loses_mail.py`
