# A scoped token can count others' mail from its own ids and cursors (K23)

**Open.** Found in the project's own documents.

**How it shows.** The gap between two ids is the number of messages between that pair of offices, on any channel. That between two cursors counts the whole inbox's or outbox's.

**Fix to try.** Nothing was tried in code. Cursors could pass through a keyed permutation, but that alone leaves the ids. An id is the same at both offices, in the audit, and across restores and changes of key, and
programs drop repeats by it. So its blinding needs a secret that travels with the incarnation, and ids from before it must stay as they are. That changes the wire format and the store.

**Test.** `access/token_counts_others_mail.py`
