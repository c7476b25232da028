# A query that is not UTF-8 is accepted, and its channel, subject and file name are changed

**Open.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): `subject` and `filename` "are the sender's text". A header that is not UTF-8 gets 400.

**How it shows.** `channel=Ren%E9` gets 202 and reads `delivered`, on a channel whose last letter is U+FFFD. Two Russian names of four letters in Windows-1251 become one channel.

**Cause.** `Query` in `crates/api/src/http/params.rs` uses a decoder that replaces such bytes.

**Fix to try.** Refuse with 400 a query whose decoded bytes are not UTF-8.

**Test.** `sending/query_in_latin_1_is_changed.py`.
