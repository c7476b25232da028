# A member that was cut off went on with a revoked token's download

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** It served the rest of 60 messages, five seconds after `token revoke` had returned at another member, though it answered
503 to all else.

**Cause.** Each frame of an answer was checked against the member's own copy of the tokens, which a member that is cut off never updates.

**Fix.** A scoped token's answer also breaks off when its member no longer serves.

**Test.** `tests/bugs/access/revoked_download_goes_on.py`.

**Cost.** Such a download breaks off whenever its member loses the others, and must be repeated. Until the member notices the cut it still
sends what a majority had vouched for before.
