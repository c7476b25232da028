# Nodes took an import that rested on a reissue which they had refused

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** While the rotation was with the root, the old key enrolled Goma and revoked it. The new key reissued from the older file and
imported the same sheet. Nodes refused the reissue and took the import, so the revoked key had a second id, and read a bulletin. The advised `reissue
--office` then failed, since two offices had that name.

**Cause.** Only a change to an entry that kept its key said that it rested on an unchecked list. An enrolment or a succession was signed as if
checked.

**Fix.** All that rests on such a list says so, but for a revocation. Where both keys have enrolled one office, the next reissue keeps the old key's
entry, disowns the other, and says so.

**Test.** `tests/bugs/reissues/import_on_refused_reissue.py`, which failed before;
`of_an_office_that_both_keys_enrolled_only_the_old_keys_entry_stands`.

**Cost.** Nodes that refuse a reissue also refuse a succession or a new relay on top of it, and nodes of 0.4 cannot read those, until `reissue
--office`.

**Tried, and wrong guesses.** The tester also proposed refusing any key that an old key's entry shows as void under another id. A thief could then
plant such an entry, and block the very reissue that ends it. Only entries with the new key's own ids can be disowned as duplicates, or a thief who
renamed an office "HQ" would disown the real one. We weighed leaving successions unmarked, as revocations are. But a repeated `succeed` could then
bring back a successor that the old key had revoked.
