# Mail from an office that a reissue dropped was not marked

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** A stolen delegate key enrolled an office, which sent mail. The reissue left it out of the roster, and its mail read
`sender_revoked: false`.

**Cause.** A sender that the roster does not have was taken for a good one.

**Fix.** Such a sender counts as revoked, in the one function that the API and the page share.

**Test.** `tests/bugs/rotations/thiefs_office_unmarked.py`.

**Cost.** After a restore with an old roster, mail from a newer office is marked until the roster has caught up.
