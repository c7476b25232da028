# A sleep that the hardware clock miscounted failed mail early

**Found by.** An independent tester (a model).

**How it showed.** The time since boot jumped by three hours in a short sleep. A stamped note with a deadline of two hours failed after 20 s.

**Cause.** Running time plus the stored offset was taken for a lower bound of network time.

**Fix.** A sleep [counts as time switched off does](../who-decides-the-time.md): only once the relays have told the time.

**Test.** `clocks/miscounted_sleep_fails_mail.py`, and the simulator's `clocks`.

## Mail with no stamp

It still went by the machine's count. A sleep of a minute or more now moves its deadline on at once. When the relays tell the time, it moves back by as much as they bear out.
Leaving every sleep out would have been simpler, but a laptop that slept for a week would then send stale mail.

**Cost.** Each such sleep rewrites the rows that have no stamp, twice. If this start had not heard the time before the sleep, the sleep counts no more than time switched off does. Such a start takes no deadline under 7 days.

**Tests.** `clocks/miscounted_sleep_fails_undated_mail.py`, `clocks/true_sleep_expires_undated_mail.py` and `a_sleep_moves_each_unstamped_deadline_once`.
