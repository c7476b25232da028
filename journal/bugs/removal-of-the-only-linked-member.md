# `member remove` removed the only member that reached the relays

**Found by.** The developers (models), by reading.

**Cause.** The check on a change of the roll counted holders, and not links.

**Fix.** It refuses a change that leaves no serving member with a link, if one had it. A member counts as linked for 5 s after its start or its last link.

**Test.** `members/members_without_relays_count_as_spare.py`
