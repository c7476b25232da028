# A batch changes or drops file names

**Open.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): `filename` is "the sender's text". `openapi.json` says that for a batch "any multipart type will do".

**How it shows.** `6" pipes.csv` arrives as `6%22 pipes.csv` from curl 7.88, requests and httpx. `rapport été.pdf` arrives with no name from Python's `email`, and as
`rapport%20%C3%A9t%C3%A9.pdf` from aiohttp. A backslash arrives doubled from httpx and `email`. The script shows the first two, and the others were seen once.

**Cause.** `disposition` in `crates/api/src/http/multipart.rs` undoes only `\"`, and does not know `filename*`.

**Fix to try.** Read `filename*`, or refuse a part that has only that. Decode `%22`, as the Fetch standard's parser does. Say in the guide that other escapes stay.

**Test.** `sending/batch_changes_file_names.py`.
