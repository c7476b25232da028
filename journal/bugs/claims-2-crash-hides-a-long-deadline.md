# A crash just after a send leaves the time off out of its deadline

**Found by.** The developers (models) named it as a cost of [the new deadlines](../deadlines.md). An independent tester (a model) wrote the script, while trying to refute [an argument](../fault-model.md).

**How it shows.** An office has its link, accepts mail with the default deadline, crashes within 20 s, and is off for 8 days. The mail then arrives a day after its deadline. Version 0.5 failed it.

**Cause.** Only a deadline under 7 days asks the relays for the time at once. The others wait for the usual pings.

**Test.** `tests/bugs/known/crash_hides_a_long_deadline.py` is expected to fail. With a deadline of 6 days it passes.

**Options.** Answer every send only once it is stamped, which costs each a round trip, and 8 pings that sends at one moment share. Or ask at once and do not wait, which leaves one round trip in place of 20 s.
The mail is late, and never fails early.
