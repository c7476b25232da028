# Where a failover's time goes

## Loading only the shards gained

A new owner decrypted every live row, on the thread that applies the log, and did so again for each shard that a strained member passed on. The index of queues is blinded, so only a row can say whose it is.
It now reads one row of each queue, and the rest only if that peer is gained. Thread time in a development build, for 3,000 peers, one run:

| unsettled messages | all 64 shards, as before | 11, as when one of three dies | 1 |
| --- | --- | --- | --- |
| 3,000 | 22 ms | 11 ms | 11 ms |
| 120,000 | 398 ms | 109 ms | 18 ms |

So it matters with a backlog, and was not the seconds that were measured without one. The records of conversations are still read whole, since their number follows the roster.
