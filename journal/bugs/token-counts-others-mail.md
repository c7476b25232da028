# A scoped token can count others' mail from its own ids and cursors (K23)

**Open.** Found in the project's own documents.

**How it shows.** The gap between two ids is the number of messages between that pair of offices, on any channel. That between two cursors counts the whole inbox's or outbox's.

**Tried.** Each message's number was raised to the running time in microseconds, except inside a file. Two ids then show only how much time lay between them, and no format changes. The script no longer counted by ids, and still did by cursors.

It was not kept, since it made a wrong answer. A recipient that forgets a channel remembers what was collected only if the numbers have no gaps (`Tally::surely_includes`), or fit in 1,024 ranges. With 1,200 more notes in `restored_sender_fails_collected_mail.py`, collected mail read `failed` at its restored sender, in two runs of two. With plain numbers it read `collected`. Of 99 simulator tests that were run, it broke only one, which asserts a message's number.

**Left to try.** Cursors could pass through a keyed permutation, but that alone leaves the ids. An id is the same at both offices, in the audit, and across restores and changes of key, and
programs drop repeats by it. So its blinding needs a secret that travels with the incarnation, and ids from before it must stay as they are. That changes the wire format and the store.

**Test.** `access/token_counts_others_mail.py`
