# A bad first page fails lists by state

Found by an independent tester (a model) in 0.7.0, with a record check under repeated damage. **It is open.**

**How it shows.** The first page of a plain office's `store.db` goes bad while it runs. `GET /v1/messages?state=...` gives 500 `corrupt` until something else meets that page and mends it. Other reads work, and no mail was lost. Once, an office exited when that page went bad during its start.

**Likely cause.** It was not traced. A new connection seems to go through `database::connect`, which checks no page, and so never asks the mender.

**No fix was tried.** Such a connection could take the checksums' key from the running store.

**Test.** `damage/bad_first_page_fails_lists.py` is expected to fail.
