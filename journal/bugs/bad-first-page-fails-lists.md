# A bad first page fails lists by state

Found by an independent tester (a model) in 0.7.0, with a record check under repeated damage.

**How it shows.** The first page of a plain office's `store.db` goes bad while it runs. `GET /v1/messages?state=...` gives 500 `corrupt` until something else meets that page and mends it. Other reads work, and no mail was lost. Once, an office exited when that page went bad during its start.

**Cause.** A new connection learns the checksums' key from the first page, so it reads that unchecked, and never asked the mender. Such a list opens a connection, as do a backup and the later steps of a start.

**Fix.** If `Database::open` fails, it has the running store's mender look at the first page, and tries once more. Taking the key from the mender was rejected, since a member's database can be replaced by one with another key.

**Test.** `damage/bad_first_page_fails_lists.py`

**Left.** Between a start's own mending and its first sums, some milliseconds, a page that goes bad still ends that start. The next one mends it. With the first page spoilt at a random moment of 200 starts, 16 ended before the fix and 4 after it.
