# Stream numbers

## The problem

Offers and acks named a stream by an unkeyed hash of its channel's name. They are encrypted under the key that the two offices agree from their identities, so a relay that
recorded them could test guesses of a name once either identity was stolen, or X25519 broken.

The hash was doing real work. It is the same after a sender loses its disk, which is how a recipient knows that old mail at a mailbox belongs before new mail.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Key the hash by the two offices' secret | The thief has that secret. |
| Mask the numbers under an ephemeral X25519 key in the greeting | No change to order or the store, and nothing to seize. But whoever records now and has a quantum computer later reads them, and the threat model promises otherwise. ML-KEM would add 2.3 KB to every greeting, on each lane. |
| A counter, kept while the stream has unsettled mail | Needs no secret. But every restart renumbers, and one incarnation can give a channel two numbers, which the proofs of order cannot rank. |
| **A hash under a secret of the sender's store, sent in the envelope** | Chosen. The secret never leaves the store, and outlasts restarts, backups and a change of key. It costs 10 bytes in the payload of a message on a named channel. |

A new store has a new secret. So a cursor now keeps its channel's unkeyed hash, which it learns from the stream's first message and never sends, and order is kept by that. For a number that
is new, the recipient finds out only after decoding whether it needs a proof of order. That costs one round trip, for an ended incarnation of a replaced store.

The secret is derived from the store's key when the store is made or upgraded, so members and two restores of one backup agree on it with no entry in the log.

Trains still show which messages share a channel. Hiding that would need trains that mix channels, whose messages could then hold each other up.

## A key's fingerprint

A member whose ids had shifted split another body under a stored key, which leaks the difference of the two. The fingerprint that prevents it could have been a column of the row. It is
instead the last 16 bytes of the key itself, keyed by the key's first bytes. It is then erased with the key, never enters the log, and needed no change to any row. It reuses the payload's digest,
so it adds no pass over the body. Keys from format 3 have none: an upgrade could only bless whatever pairing it found.
