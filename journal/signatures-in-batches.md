# A train's signatures are checked together

**Decision.** A recipient checks the signatures of a train with `ed25519-dalek`'s `verify_batch`. A lone message is checked as before.

## The problem

One machine's flood of notes in memory [had fallen by 6 to 15%](speed-of-0.8.md#not-shown) against 0.7. The hub of `beside_nats.py --case flood` was profiled with `perf`, with all nodes on four cores of a busy machine.
It collected 1,500 to 4,400 notes a second, and **was never the bottleneck**, so only its shares of CPU mean anything.

| % of the hub's samples | 0.7 | 0.8, two runs |
| --- | --- | --- |
| Ed25519 | 32 | 31, 32 |
| the kernel | 18 | 19, 22 |
| the allocator | 7 | 9, 6 |
| BLAKE3; AES; SQLite | 6; 5; 4 | 6; 6; 3 and 6; 5; 4 |
| the store's thread, with its part of the above | 15 | 13, 13 |
| the count's thread | | 0.0, 0.1 |

**The fall was not reproduced, and is not explained.** A note takes no more CPU than in 0.7, and the count's thread, the first suspect, takes none to speak of. What is left is waiting, which only a machine with cores to spare can show.

## What the change gains

Ed25519 took 28 and 31% of the hub before, and 12 and 14% after, in runs made in turn. With the rest unchanged, a note takes a fifth less CPU. Nothing else in the profile has over 4%.

## Is it as safe?

A batch passes only if a random sum of its equations holds, and its coefficients are hashed from all of its contents. The key is still refused if it is weak.
The key's holder can make a signature that passes in a batch and fails alone, by adding a point of small order. That forges nothing, and no second party checks a message's signature.
An independent tester (a model) read the library: the coefficients also cover each `s`, which must be canonical, and take no randomness, so a train gets the same verdict at every member.

## Not built

| option | why not |
| --- | --- |
| Summing the key's own terms, which are all of one point | It would about halve what is left, with curve arithmetic of our own. |
| One signature for a train | A signature is frozen with its message's key, and a repair or rescue may carry that message without the others. 0.7 could not check it. |
| Fewer syncs for a message | Each of the 20 [was looked at again](syncs-off-the-path.md#why-a-message-does-not-take-12-syncs). Where no client waits, a count still keeps a lost flush from being silent, and the sync of zeros is the promise of erasure. |
