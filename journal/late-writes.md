# Writes that race with a revocation, or with each other

This replaces the last sentences of both parts of `revoking.md`, and the race in `bundles.md`.

## The problem

Three answers were wrong, and each test failed before.

| test | got |
| --- | --- |
| Twelve writers at three members, while their token is revoked | A 16th message appeared after the revocation had returned with 15. |
| Eight repeats of one bulletin at once, each adding an office | The report had 11 of 18 offices. It needs no members: one office does it too. |
| `/healthz`, asked twice about a guessed name on one connection | The proof changed when the token was made. |

The first two are one fault: a request reads a record, and writes later on the strength of it.

## Ordering the writes

| option | verdict |
| --- | --- |
| `revoke` sleeps for a while | A commit has no longest time. |
| `revoke` asks the office to drain | A plain office's tokens can be revoked while its API is hung, and members would each need asking. |
| One member takes all such requests | That is the keeper again. |
| **The write names the notes that it relies on, and the commit checks them** | Chosen for members' tokens, bulletins, files, new tokens and the sweep of records. It costs one row read and about 50 bytes of log for a scoped write. |
| **A write holds a shared lock on its token's file, and `revoke` takes it after unlinking** | Chosen for a plain office, whose tokens are not in its store. The kernel releases it if the office dies. |

A lock for the whole request was simpler, but a client that stopped reading would have kept `revoke` from returning.

## Names

A proof is a fixed function of the token, the challenge and the two addresses, all but the first of which a stranger can repeat. So it must change when the token does.

| option | verdict |
| --- | --- |
| The office adds a nonce | Breaks every program that checks the proof. |
| Answer each challenge once | Needs memory without end, across restarts. |
| Derive the token from the decoy | Hides only the first of a name, and one leaked secret would give all tokens. |
| **Ask by name and random id** | Chosen. The id was there already, and is now part of the token. Tokens of 0.3 go on as they were, so a program changes only when it gets a new one. |

What remains: the revocation of a token that 0.3 made can be watched.

## `attempts`

The outside check twice saw a count one too high. The claim had its lease, and then took 2.5 s to read envelopes over a cut link, while the lease of 1 s lapsed. Envelopes are now read first.

The rest cannot be known. A grant must be durable before its answer leaves, and a member that dies between the two leaves the same log as one that dies just after. Counting only on a
later confirmation would miss the very worker that a message kills, and drop its `redelivered`.
