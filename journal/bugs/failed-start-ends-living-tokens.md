# A start that fails for the office's own token ends the scoped ones

Found by an independent tester (a model) in 0.7.0. [Sealing the tokens' names](copy-of-data-names-staff.md) made it.

**How it showed.** A folder is moved or put back, and its `token` is missing or too short. The start fails and says so. Once that is corrected, the scoped tokens get 401.

**Cause.** Without `token` the list in `data` reads as empty, so each token's file passes for a copy and loses its secret. The start checks `token` only after that.

**Fix.** The sealing was undone.

**Test.** `backups/failed_start_ends_living_tokens.py`
