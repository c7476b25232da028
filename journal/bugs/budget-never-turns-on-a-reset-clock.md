# A spent budget never returned on a laptop with a dead clock battery

**Found by.** An independent tester (a model).

**How it showed.** The laptop booted in 2010 each day. A month after it had spent its budget, mail both ways still waited, and later failed.

**Cause.** The month was read from the machine's clock.

**Fix.** It goes by network time, and until that is heard by the last that the store knows. The machine's clock serves only a store that has never heard the time. The first handshakes of a month can so be booked to the one before.

**Test.** `clocks/budget_never_turns_on_a_reset_clock.py`.
