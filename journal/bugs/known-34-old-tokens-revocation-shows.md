# A stranger could see when a token of 0.3 was revoked

**Found by.** Known, and listed as open.

**How it showed.** `/healthz?challenge=...&token=NAME` gave another proof after the revocation.

**Cause.** Such a token has no random id, so it is asked for by a name that can be guessed. Its proof changed to the decoy's when its record
went.

**Fix.** Its record is kept under another name, where it opens nothing and only answers that challenge. That is `token-NAME.revoked` at a
plain office, and a note at members.

**Test.** `crates/node/tests/api/revoking.rs`, `a_token_of_the_last_release...`; `tests/bugs/upgrades/old_token_revocation_shows.py`, also with
`--members`.

**Cost.** One small record for each such token. Its holder passes the proof and then gets 401. A restore, or growing the office, drops the
record, so the answer changes at that time instead.

**Tried and set aside.** A label derived from the secret needs no record, but breaks every program that checks the proof with such a token.
