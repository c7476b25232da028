# After an outage, a satellite office's mail moved after 5.06 s

**Found by.** The developers (models). `mail_that_had_too_few_relays_moves_within_five_seconds_of_their_return` failed once [the speed work](../after-0.6.md) was out.

**Cause.** Its links came back in waves of dials, and it sent nothing until two thirds were up, after 3.96 s. Only then did it spend a round trip on asking its recipient, during which the rest came up anyway.

**Fix.** It asks once half are up, about 0.2 s sooner. A plan that would be wasteful still waits for two thirds.

**Test.** That one, unchanged. Its margin is thin: before the fix, two of six other seeds took 4.8 and 4.9 s. Two satellite offices still miss the bound.

**Wrong guesses.** That a recheck of the time held the mail: it held none. That linking again after starving, which had been taken out, was needed: with it the seed took as long, and two others passed 5 s.
That the pauses between rounds of confirming the rules had grown too long: we built that, and the trace then showed that the rules had been confirmed all along.
