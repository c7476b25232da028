# A locked folder could still hold its key in the clear

**Found by.** An independent tester (a model).

**How it showed.** A killed `key unlock` left the key in a hidden draft, which outlived the next `key lock`. Locking a linked `identity.key`
left the link's target as it was.

**Cause.** Nothing cleared away a dead process's drafts, and the link itself was replaced.

**Fix.** A draft is locked while its process lives. Replacing a key, and each start of an office, erase those that are not. A link is
followed.

**Test.** `replacing_a_secret_erases_it_behind_a_link_and_in_abandoned_drafts_only` in `crates/durable`;
`tests/bugs/access/killed_unlock_leaves_clear_key.py`.

**Cost.** None.
