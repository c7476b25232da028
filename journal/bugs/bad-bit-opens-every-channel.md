# One bad bit in a token's record opens every channel

**Found by** an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): a scoped token "has only some rights on some channels".

**How it shows.** In `token-NAME.toml`, one bit turns `channels` into `#hannels`, which is a comment. The token then reads all mail. That is one bit of the whole file, so it is rare.

**Cause.** `Record` in `crates/api/src/access/tokens.rs` has no checksum, and a missing key means all channels.

**Fix.** A new record begins with a comment that has the hash of the rest, and counts as damaged if they differ.

**Left.** A record from before 0.7 has no hash until its token is made again.

**Test.** `access/bad_bit_opens_every_channel.py`.
