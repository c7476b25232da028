# The new command says "Published" through an office of 0.6 with no quorum

**Found by.** An independent tester (a model).

**Promise.** `delegate revoke` exits 5 unless a quorum holds the revocation. The changelog does say to restart an office before the new commands are used on it, but nothing enforces that.

**How it shows.** With 3 of 12 relays, a revocation exits 5 through one office of 0.6. Repeated through another that has heard of it, it exits 0 and is said to hold everywhere in two minutes. The command of 0.6.0 does not exit 0.

**Cause.** `src/admin/publishing.rs` no longer posts the charter when the office lacks nothing. Only that made an office of 0.6 count afresh.

**Fix.** The command hands the change over, but takes no word on its publication from an office of another version.

**Test.** `upgrades/old_office_says_published.py`.
