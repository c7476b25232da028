# One rule for a revoked token

## The problem

0.3 checked a token when a request came, and again at six places that someone had thought of. The stream of bodies, `collect` and the page's
sends were not among them, so a revoked token read mail that was sent 70 s later. Drafts, files and idempotency keys were filed under the token's name,
so the next token of that name had them.

## Options

| option | verdict |
| --- | --- |
| More checks in handlers | The next handler forgets it. |
| Close the token's connections | Misses work that a request has handed to a task, and needs word of the revocation, which a plain office does not get. |
| Check in the commit, against a record in the store | Exact, but a plain office's tokens would have to live in the store. See below. |
| **Check at the three ways out** | The guard wraps the request's body and the answer's, and every write goes through one type that asks for the task's caller. |

No handler knows of revocation now. A check compares the record's stored bytes and parses nothing. A write that has passed its check, and is in the
commit when `revoke` returns, still takes effect: it lies within one commit of the revocation.

## Why a plain office keeps its tokens in files

The plan was one store for all tokens. A restored backup or an old copy of `data` would then bring revoked tokens back, and a lost disk would lock out
every program. Members do not have that problem, since an old member catches up from the others before it serves. So there is one type that the API asks,
one record and one rule, and only the place of the bytes differs.

We looked again for a way to one store. Tokens in `data` with a list of revocations beside it is two stores again, and still locks programs out after a lost disk. Files at every member, written by the log,
would be outside its commits and its digests, and a snapshot would have to carry them. Both are more code than the two places.

## Names

A token owns things under its name and a random id. A token of 0.3 has no id, and so keeps what it had.

`/healthz` used to answer for an unknown name with the office's own proof, so two questions told whether a name exists. Now an unknown name gets a key derived from
that name, and the answer is held for 2 ms. Someone who guesses a name and asks again and again from the same port can still see its answer change when it is made or revoked.
A fresh random answer would hide that, and would show at once which names do not exist.
