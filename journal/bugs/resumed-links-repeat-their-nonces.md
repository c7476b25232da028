# Two copies of a memory image write on one TLS link with the same nonces (K16)

Found in the project's own documents.

**How it showed.** Whoever recorded both copies' lines got the sum of what they wrote before the links broke. If both sent mail of one shape then, that could be the sum of the two messages.

**Cause.** TLS 1.3 numbers its records, and all its registered ciphers add a key stream that depends only on that number. A key update is derived from the old key, so both copies make the same one.

**Fix.** Links, and members' connections, protect their records with AES-256-GCM-SIV (RFC 8452), under a private-use suite number. Handshake, key schedule, nonces and framing are rustls's, and the cipher is aws-lc's.
Two copies now show only whether their records of one number are equal. A peer of this protocol that offers no such suite gets no link. The registered suite stays in the offer, since that is how an earlier version is
recognised, and how members upgrade in turn.

| set aside | why |
| --- | --- |
| Drop links after a resume | A host need not tell its guest, and an image can be taken between the check and the write. |
| A round trip before each message | Whoever holds the line can give the answer to both copies. |
| A second layer inside standard TLS | More bytes on each frame, and a wrapper for each of three kinds of connection. |

We had held against a private suite that it marks the handshake for a censor. But the first flight has always named `splitmesh` in the clear.

**Cost.** No bytes. The cipher makes two passes, and derives a key for each record. That was not timed.

**Test.** `two_copies_of_an_open_link_use_no_key_stream_twice` forks a session. `no_link_runs_under_a_suite_that_a_repeated_nonce_breaks` tries the other suite.

## What is left: the API over TLS

Its clients are browsers and `curl`, which have only registered suites. Take an open connection, and two histories. In one, the office runs once and answers. In the other, it is the second copy of an image, and the first has
already answered with other bytes. The host gives it the same clock, random bytes and packets in both, so it writes the same record, under the next number. It must answer in the first, and so repeats a key stream in the second.
To answer only on fresh connections moves the image to just after a handshake. The default, `api.sock` or loopback, has no line to record.
