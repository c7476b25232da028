# A revoked token keeps the turn to read, and stops every `recv`

Found by an independent tester (a model). `bb9650f4` made it. 0.6.0 ends the turn.

**How it shows.** A program with a scoped token has the turn, and its token is revoked. For as long as it keeps its connection, `recv` waits and saves nothing.

**Promise.** "Revoking a token ends its requests and leases at once" (`docs/api.md`).

**Cause.** `Guarded` checks an answer's token only when that gives bytes. Since [that fix](unread-pipe-lets-mail-go-twice.md), `hold` in `crates/api/src/inbox/turn.rs` gives none after the number.

**Fix.** Confirm the token each time that `hold` renews the turn.

**Test.** `access/revoked_token_keeps_the_turn.py`
