# One operator's fast clocks failed mail early

**Found by.** An independent tester (a model).

**How it showed.** The ten nearest relays of 120, all one operator's, were two hours ahead. After a restart, a note with a deadline of an hour failed within 9 s.

**Cause.** Network time was the median of the first 13 readings, which come from the nearest relays.

**Fix.** It [waits for readings](../who-decides-the-time.md) that one owner and the jammers cannot decide.

**Test.** `clocks/nearest_operators_clock_fails_mail.py`, and the simulator's `clocks`.
