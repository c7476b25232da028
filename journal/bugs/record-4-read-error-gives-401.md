# A failed read made a valid token get 401

**Found by.** An independent tester (a model).

**How it showed.** While a member's disk gave EIO, a scoped token was told that it had been revoked.

**Cause.** An error became "no such token", also during waits, before writes, and in the proof at `/healthz`.

**Fix.** Each of those now answers 500. A record that can be read and is malformed still opens nothing.

**Test.** `tests/bugs/damage/read_error_gives_401.py`.

**Cost.** While a plain office's disk fails, a stranger can tell which names have a token.
