# A thief who has the store too makes true mail read `delivered`

**Open.** Found by the developers (models), when they added [passwords](../passwords.md).

**Cause.** The password that tells an office's mail from a thief's is in its store.

**Weighed, and not built.** No secret helps, since queued mail must leave after a restart with only what the store has. The receipt must depend on the content. That needs a hash in each sent row and a digest in each cursor,
so a migration of both, and a rule for every skip and rollback. A wrong rule fails honest mail.

**Test.** `a_senders_stolen_key_and_store_make_none_of_its_mail_read_delivered` is expected to fail.
