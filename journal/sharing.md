# The payload, the tags and the limits of a sharing

Which code computes the shares is in [codec.md](codec.md). Times here are from the same busy Zen 5 machine.

## Tags: AES-GCM-SIV, not keyed BLAKE3

The first version (`9e6cb44`) tagged with keyed BLAKE3, which prototypes had put at 0.5 µs for 300 bytes. That looked
free. Once the codec was fast, the benchmark showed tags to be the largest cost: 293 µs for the 120 shares of a 96 KB
message, against 32 to split it and 55 to join it. BLAKE3 gets its speed from hashing several 1 KiB chunks at once, and
most shares are shorter than one.

A tag must need no nonce, because a restored disk would repeat one. That rules out GMAC and Poly1305. Nanoseconds a tag,
from one run of a throwaway program:

| bytes | keyed BLAKE3 | HMAC-SHA256 | PMAC-AES | GCM-SIV (`aes-gcm-siv`) | **GCM-SIV (`aws-lc-rs`)** | POLYVAL, then BLAKE3 | POLYVAL, then AES |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 60 | 118 | 173 | 170 | 561 | 134 | 180 | 127 |
| 190 | 287 | 237 | 187 | 582 | 180 | 209 | 154 |
| 540 | 904 | 422 | 247 | 633 | 227 | 257 | 204 |
| 1,500 | 2,423 | 969 | 746 | 783 | 362 | 429 | 378 |
| 12,500 | 4,316 | 7,616 | 6,544 | 2,859 | 2,079 | 2,469 | 2,439 |

The last three tie. GCM-SIV won (`ca4d72b`) because it is a standard and not a home-made composition, and TLS brings the
same library anyway. The plaintext is empty, the bytes are associated data, and the nonce is fixed, which that mode
tolerates. The price is a birthday bound: forgery odds grow with the square of the tags under one key, to roughly 2^-36
after 2^40 tags on 32 KiB parts. A key serves one direction of one pair of offices.

Over the log-normal size mix, a message's cost fell from 382 to 171 µs at the sender, and from 299 to 175 at the
recipient. (The second run also splits in place.) The pinned tags agree with Python's `cryptography` and `blake3`. On a
processor without AES instructions BLAKE3 is probably faster; that was not measured.

## The payload

`digest | body length | envelope length | envelope | body | zeros`, at least 4,096 bytes. The header is 38 bytes, so a
4 KB body costs under 1% more. The envelope is a list of typed fields, and unknown ones are skipped, because offices lag
by months. For the same reason a shape may hold 4,096 bytes of envelope, though today's fields need at most 514.

The digest leaves out the padding: a change there alters no delivered byte.

## A wrong guess: a valid shape bounds memory

`Shape::validate` first limited only `k` times the share length. But the GF(2^16) decoder works on up to `2n` rows,
however few shares it needs. A stolen office could claim `n = 2048, z = k = 1`, send two 8 MiB shares, and make its
recipient allocate at least 16 GiB. This was found by reading the code, not by a test. Since `8159b7f` that decoder works
in strips of 4 MiB, and `n` may be at most eight times `z + k`, which bounds the time as well. A golden vector made before
the change shows that strips alter no share. At 600 shares and 2 MB, join time stayed within the noise (7.4 ms, then 7.2).

The sender's side is not bounded in that way. `split` returns all `n` shares at once, and on the thinnest safe fleet
(`k = 1`, 39 shares) those are 39 times the message, with a key of 32 times.

## Testing secrecy

A test that reused the codec's field arithmetic would share its bugs. So the rank tests treat `split` as a black box over
GF(2): they flip each key bit of one column, record which share bits change, and require full rank for every `z` shares.
They also require that no other column changes, and that some change of message falls outside the key's span for every
`z + 1` shares.

Three encoders were broken on purpose: one key piece zeroed, the key in the high coefficients, and payload pieces sent
in place of recovery pieces. Both rank tests and the uniformity test failed for each.

The leak test's first version failed on a correct encoder. With `k = 1` it had probed a column that holds only padding or
lengths, which are the same in all of its messages. It now fills the payload and skips the header.
