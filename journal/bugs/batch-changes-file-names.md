# A batch changes or drops file names

**Fixed.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): `filename` is "the sender's text". `openapi.json` says that for a batch "any multipart type will do".

**How it shows.** `6" pipes.csv` arrives as `6%22 pipes.csv` from curl 7.88, requests and httpx. `rapport été.pdf` arrives with no name from Python's `email`, and as
`rapport%20%C3%A9t%C3%A9.pdf` from aiohttp. A backslash arrives doubled from httpx and `email`. The script shows the first two, and the others were seen once.

**Cause.** `disposition` in `crates/api/src/http/multipart.rs` undoes only `\"`, and does not know `filename*`.

**Fix.** `disposition` undoes the three escapes of HTML forms, and reads `filename*` in UTF-8. A name in another encoding, or in pieces, gets 400.

**Cost.** Forms do not escape the percent sign, so a file that is really named `a%22b` arrives as `a"b`.

**Test.** `sending/batch_changes_file_names.py`.
