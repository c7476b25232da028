# A lab's host was refused its token while it founded six members

**Found by.** A run of the lab on separate machines, once, before 0.4.0.

**How it showed.** The request that makes an office its first member got a refusal of its token, and the run was lost.

**Cause.** Not found, and its logs are gone. The lab derives each token from the run's seed and writes it before the office starts, and its offices
have fixed ports. So an office left over from a run with another seed would give just this refusal. That is a guess from reading.

**Fix.** None. Runs on separate machines could not be made in this round.

**Test.** None.

**Cost.** None.
