# Trains

## The problem

A backlog of 4 KB messages cost 4.16 bytes a byte, and took 4.07 times the floor. Most of that is headers, which push a small message to a
narrow plan. [Joining messages in one sharing](bundling.md) fixed the bytes, but tied their erasure and their fates together.

## The design

A train joins only the frames. Its messages have the same ledger, each its own key, and share `i` of the train is share `i` of each, end to
end. Since the code treats columns alone, the whole train is split and joined in one pass, and a test shows that each message's shares are
those that it would have alone. So after a cancel or a restart the messages can be regrouped freely.

Only the GF(2^8) code can do this. The other lays out each 64-byte block by its place in the piece, so a plan of over 256 shares carries one message.

We made the train the only unit of transfer, with a lone message as a train of one. The alternative, a second kind of frame beside the first,
would have needed its own gathering, repair and credit.

Only [a steady stream](beside-nats.md#cpu) waits for company. Otherwise trains form from what queues while the link is busy, or while two earlier transfers wait for the disk. So they grow
with load, which is when frames are dear.

## Results

| case | `8fc8050` | with trains |
| --- | --- | --- |
| 700 notes of 4 to 6 KB on 3 Mbit/s: bytes a byte | 4.16 | 1.56 |
| the same: p99 over the floor | 4.07 | 1.57 |
| bursts of 600 in one pair, simulated: p99 over the floor | 3.04 | 2.19 |
| long bursts, simulated | 2.14 | 1.82 |

The manifest is CBOR, which costs a lone message about 3 bytes a frame more than the positional header did.

One test lost its footing: a single pair could no longer make an office busy enough to space its writes, since a thousand messages a second
became a few trains.
