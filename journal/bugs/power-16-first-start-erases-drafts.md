# The first start after a restore erased drafts of tokens that nobody had revoked

**Found by.** An independent tester (a model).

**How it showed.** The files `token-*.toml` were copied back only after the start. By then drafts that had last been saved over 30 days
before were gone.

**Cause.** The 30 days counted from the last save, and a missing file is a revocation.

**Fix.** They count from when the token was first missed, which a mark records. The mark goes if the token returns. The guide lists those
files.

**Test.** `tests/bugs/page/first_start_erases_drafts.py`; `tests/bugs/page/timers_erase_only_what_is_settled.py`.

**Cost.** A revoked token's old drafts stay for up to 30 days longer.
