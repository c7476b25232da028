# One of two operators, with one more relay, makes mail fail early

**Found by.** An independent tester (a model). 0.6 has it too.

**The promise.** No deadline passes early, whatever clocks, pauses and jammers do.

**How it shows.** A network has two operators. The clocks of one are two hours behind, and so is that of one relay of the other. Notes are accepted with a deadline of an hour, and the clocks are then set right. The notes fail within seconds.

**Cause.** With two owners that differ, network time is the earlier one's. `bear_out` then takes seven answers near that time from two owners as proof, so the stamp is two hours early. [The design](../who-decides-the-time.md) assumes that only a pause can put the office's time behind.

**Fix.** Seven answers suffice only while the bounds of the standing consensus have met. Otherwise a stamp is the upper bound, which takes more pings.

**Test.** `clocks/one_of_two_operators_stamps_early.py`.
