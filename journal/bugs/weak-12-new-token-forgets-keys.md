# A repeat under a new token of the same name was delivered twice

**Found by.** Known by design, and documented.

**How it showed.** A program's token was replaced, and it repeated its last send under the same idempotency key. It got a new id, and the
recipient a second message.

**Cause.** Keys were filed under a token's name and random id, so that a new token would inherit nothing from a stolen one.

**Fix.** Keys are filed under the name. Drafts, files and leases stay with the id, since they hold content and a key holds none. A key that
0.4 filed under the id is still used while it is in force.

**Test.** `crates/node/tests/api/revoking.rs`, `a_new_token_of_an_old_name...`; `tests/bugs/sending/new_token_forgets_keys.py`, and
`keys_outlast_upgrade.py`.

**Cost.** One more look-up for each keyed message of a scoped token. A thief who guessed a program's next keys can have used them, and the
new token then gets 409, or the thief's message if the bytes are the same. A key that was first used under 0.4 does not pass to a new token.

A key still ends 24 hours after its message has settled. Keeping it longer keeps a hash of the body on disk, against which a guess can be
tested.
