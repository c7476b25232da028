# A stolen office can bury a thin downlink for minutes (K29)

**Found by.** The simulator's explorer.

**How it showed.** One frame on each of 240 links is 7.5 MiB, or 160 s at 400 kbit/s, and other mail waits behind it.

**Cause.** The recipient sees nothing of a flood until it has queued on its line, and no relay can tell it from one honest message.

**Fix.** None.

**Test.** `one_frame_of_a_thief_on_each_link_does_not_bury_a_thin_line`, expected to fail.

**Tried, and wrong guesses.** Argued, and not built. Asking first does not cure it: a thief asks, gets a token, and then passes its credit on all
links at once. Only relays that enforce each sender's credit could stop that, and they would have to be told of every grant. [The earlier
tries](../wide-failures.md) have the figures.
