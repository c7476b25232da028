# A lab's host was refused its token while it founded six members

**Found by.** A run of the lab on separate machines, once, before 0.4.0.

**How it showed.** The request that makes an office its first member got a refusal of its token, and the run was lost.

**Cause.** Not found, and its logs are gone. The lab derives each token from the run's seed and writes it before the office starts, and its offices
have fixed ports. So an office left over from a run with another seed would give just this refusal. That is a guess from reading.

**Tried.** Every host of the lab asks for the founding, so we had five clients each ask six offices without a pause while those restarted as members. Of about 25,000 answers on 0.4.0, and as many on 0.5.0, none
was a refusal. An office reads its own token once, before it listens, and compares in memory. So a refusal means that a process with another token had that address.

**Fix.** None. Runs on separate machines could not be made in this round.

**Test.** None.

**Cost.** None.
