# A damaged message in a full inbox was never fetched again

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The reader waited for the good copy, the copy for room, and room for the reader.

**Cause.** Both ends stopped the whole priority at `recipient_full`, though a copy that replaces a damaged one takes no more room.

**Fix.** A queue whose next message is damaged at the recipient may go, and so may a transfer that carries one. Grants no longer depend on it.

**Test.** The simulator's `room::a_damaged_message_in_a_full_inbox_is_fetched_again`.

**Cost.** None.
