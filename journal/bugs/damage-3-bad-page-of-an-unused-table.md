# A page that holds nothing ends a plain office's store

**Found by.** An independent tester (a model), who spoilt each page of a small store in turn, before 0.6 was released.

**How it showed.** With the root of the members' catalog zeroed, a plain office did not start, and `repair --lose-mail` said to start empty. That table is always empty there.

**Cause.** A repair failed on any table for which it had no rule.

**Fix.** It copies what it can read of the catalog. It already refused a copy that lacks a blob which a row names, so a member loses nothing by that.

**Test.** `tests/bugs/damage/bad_page_of_an_unused_table.py`.

**What is left.** One flipped bit in the first page of `store.db`, or in its keyring, can also end the store. So can one in the totals or the records. The rows under a bad interior page
are given up though their own pages are sound: one bit in the root of the outbox cost all of 60 queued messages. docs/store.md now says so.
