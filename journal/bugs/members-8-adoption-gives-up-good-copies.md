# A member that could not read its unadopted content made the others erase theirs

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** During the adoption after an upgrade from 0.3, one member's `bodies` was zeroed, and the office then had an outage of 63
s. Between 70 and 175 messages were lost, though two disks had them whole.

**Cause.** A member gave up what it could not read once nobody had adopted any of it for 60 s. The timer ran on while nobody could adopt,
and the entry frees every member's copy.

**Fix.** There is no timer. A member that finds an item damaged asks every member to read its own copy, and gives it up only if all find
theirs damaged. A read error, a member that is away and one that is replacing its store all count as no. An item under a read error is
passed over, so the rest is adopted, and the log names it.

**Test.** `tests/bugs/members/adoption_gives_up_good_copies.py`.

**Cost.** Content that is damaged everywhere is given up only while every member serves, including any that was added and never started.

**Tried or weighed.** The tester proposed that each member say so through the log. That needs a table of who lacks what. Asking directly is
as safe, since a damaged copy does not become sound again: a snapshot can only bring another member's, and that member is asked too.
