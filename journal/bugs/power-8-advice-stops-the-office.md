# Following a member's last words stopped a serving office for good

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** Three voters of four members went back to a snapshot. The learner exited, advising to move `data` aside on those whose
disks were old. After that all four stayed cut off.

**Cause.** The advice dated from when every member voted and held every body. Empty voters do not copy from a learner, and the bodies that
only the voters held would have gone with their `data`.

**Fix.** The message now says to leave the others alone, to keep this `data` elsewhere and start without it, and that applications must send
again what the office no longer lists.

**Test.** `tests/bugs/members/old_disks_advice_loses_mail.py` follows whatever is printed.

**Cost.** None. The later mail is still lost to the office, as it must be when three of four disks go back: that is [more than it
tolerates](known-11-more-losses-than-tolerated.md).

**Tried or weighed.** Making the learner's database the group's would list blobs at offsets that the voters have since given to other mail,
and would drop what they have accepted since. It trades one loss for another.
