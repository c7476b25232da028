# A reissue forgot a revocation, and the next import revived the key

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** An office was enrolled and revoked after the draft. The reissue dropped its entry, so the sheet's row was new again.

**Cause.** Only the places that a reissue writes were checked.

**Fix.** [That of admin 15](admin-15-dropped-office-enrolled-again.md).

**Test.** `tests/bugs/roster/import_revives_dropped_key.py`.

**Cost.** The same.
