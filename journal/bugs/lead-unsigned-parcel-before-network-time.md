# Held mail of 0.4 could be dropped if it came before network time

**Found by.** An independent tester (a model), by reading. Only a test of the protocol shows it, and it was not repeated on real processes.

**How it showed.** An office that had been upgraded, and restarted since, dropped an unsigned parcel within [its 30 days](weak-27-thief-and-mailbox-forge-mail.md).

**Cause.** With no network time, a dated allowance counted as over. Seven relays confirm a store, which then opens parcels, but the time takes 13 prompt ones.

**Fix.** It then goes by the time that it last heard, as deadlines do.

**Test.** The hostile `an_unsigned_parcel_that_comes_before_network_time_is_judged_by_the_time_last_heard`.

**Cost.** An office that was off when its 30 days ended takes such parcels until it hears the time.

**Set aside.** Leaving the parcel unopened until the time is known. An office that never hears it would get no held mail.
