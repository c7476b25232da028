# Sixty queued bulletins of one byte take 660 MB of memory

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Queued mail stays on disk, and takes next to no memory" (docs/store.md). `memory_mb` is 40.

**Trigger.** Plain use at the brief's size. 60 bulletins, each on a channel of its own, wait for 3,000 offices that are away. That is 180,000 of the outbox's million messages.

**How it shows.** 664 and 659 MB, and 316 MB just after a restart, while `memory_bytes` read 0 (2 of 2). With 100 such bulletins, three members kept 290 to 480 MB each. Control, all on one channel: passes. By the code, each start counts its channels anew and uncollected mail counts too, so five channels and twelve restarts would do the same. That was not run.

**Cause.** Each recipient, channel and start has a `Queue` in memory (`crates/protocol/src/conversation/send/queue.rs`) and a tally in the store's `Backlog`, at 1.6 to 3.5 KB together. Nothing charges or limits their number.

**Tried.** A set of one range no longer needs a tree, and an emptied queue gives back its buffer. The script now reads 186 MB, and 168 after a restart, against its bar of 80. What is left is the `Queue` itself, which every part of the sender reads in place.

**Weighed.** A cap on the office's queues that met the bar would refuse a hub that has uncollected mail on a dozen channels at each office.

**Fix to try.** Keep only a summary of an absent or quiet recipient's queues, and load them when it answers. What an offer or a parcel calls settled must then count those too, or mail would be skipped.

**Test.** `queued_bulletins_take_memory.py`
