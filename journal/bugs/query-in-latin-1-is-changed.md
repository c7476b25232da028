# A query that is not UTF-8 is accepted, and its channel, subject and file name are changed

**Fixed.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): `subject` and `filename` "are the sender's text". A header that is not UTF-8 gets 400.

**How it shows.** `channel=Ren%E9` gets 202 and reads `delivered`, on a channel whose last letter is U+FFFD. Two Russian names of four letters in Windows-1251 become one channel.

**Cause.** `Query` in `crates/api/src/http/params.rs` uses a decoder that replaces such bytes.

**Fix.** The one extractor of queries refuses any that is not UTF-8, with 400.

**Test.** `sending/query_in_latin_1_is_changed.py`.
