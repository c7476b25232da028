# Assumptions about outside code

An independent tester (a model) held our use of TLS, openraft and tus against their own texts. None of these had lost mail. Each was true only by luck, or was written nowhere.

| assumption | what was done |
| --- | --- |
| Members run the links' suite. Only the client's order of preference made that so. | The check of a member's handshake requires it. A holder of the key under another suite still shows as "another version", which the upgrade from 0.6 needs. So the check has three outcomes, not two. |
| Our 96 lines of record layer follow RFC 8446 and RFC 8452. Both ends ran the same lines, so a mistake would cancel out. | A test opens about 900 records, across three key updates, with RustCrypto's ciphers and a key schedule of its own. |
| openraft bears a state machine that has no effects. | The version is pinned, and [the departures are listed](../docs/internals/replication.md#openrafts-contract). Its own suite for logs runs. |
| One fixed nonce is safe under GCM-SIV. | [The bounds](../docs/threat-model.md#integrity) are written down. They are our own arithmetic from the mode's collision terms, and have had no outside review. |
| tus clients bear an empty `Upload-Metadata`. | It is left out. That it is gone after acceptance is documented, since it holds names. |

## openraft's suite

It wants member numbers and terms that are made from `u64`, and ours are a `u16` and a pair. A wider type in the product would change the log's format for a test's sake, so a test-only adapter translates each call.

**A wrong guess:** that it would then pass. Its second case appends entry 1 to an empty log, and others leave gaps. Our log finds an entry by its place, as Raft numbers from 0 with no gap. The adapter fills gaps with entries that it hides. All cases then pass, with no change to the log.

## What an independent tester (a model) found

- The bounds' products were right, but the formula counted only the counters' overlap. The hash adds half as much again, so it is now `q² L / 2¹²⁶`. It also left out the largest term, the usual `(q L)² / 2¹²⁹` of a counter mode: 2⁻²⁵ where the table said 2⁻³⁵. This too is a model's arithmetic, and no outside review.
- The list of departures from openraft lacked a fourth: its snapshots hold no state, and are not durable.
- Real members of 0.6 and of 0.7 beside today's are named as another version, and cannot be removed.
