# One bad bit in a token's record opens every channel

**Open.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): a scoped token "has only some rights on some channels".

**How it shows.** In `token-NAME.toml`, one bit turns `channels` into `#hannels`, which is a comment. The token then reads all mail. That is one bit of the whole file, so it is rare.

**Cause.** `Record` in `crates/api/src/access/tokens.rs` has no checksum, and a missing key means all channels.

**Fix to try.** Write a hash of the scope into each new record, and check it.

**Test.** `access/bad_bit_opens_every_channel.py`.
