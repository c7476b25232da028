# 13,679 messages were delivered and never seen read

**Found by.** The lab's check, in an overloaded run of three members on separate machines, before 0.4.0.

**How it showed.** The run ended with those messages `delivered`, and nobody looked whether they were still in the inbox.

**Cause.** No loss was found. That run's last read was cut to 6 s, and its readers made [a round trip for each MiB](../members-overload.md), which
was mended then. That run's disks are gone, so this cannot be proved of it.

**Fix.** None was needed in what we could repeat. Three offices sent three members 18,000 notes as fast as they could while nobody read, and a
member was killed meanwhile. All were then read once, whole and in order. That was on one machine, with no delay on the links.

**Test.** `tests/bugs/members/k9_overloaded_inbox_is_whole.py`.

**Cost.** None.
