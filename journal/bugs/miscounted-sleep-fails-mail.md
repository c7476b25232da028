# A sleep that the hardware clock miscounted failed mail early

**Found by.** An independent tester (a model).

**How it showed.** The time since boot jumped by three hours in a short sleep. A stamped note with a deadline of two hours failed after 20 s.

**Cause.** Running time plus the stored offset was taken for a lower bound of network time.

**Fix.** A sleep [counts as time switched off does](../who-decides-the-time.md): only once the relays have told the time. Mail that has no stamp yet still goes by the machine's count.

**Test.** `clocks/miscounted_sleep_fails_mail.py`, and the simulator's `clocks`.
