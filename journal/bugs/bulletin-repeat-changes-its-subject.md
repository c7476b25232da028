# A bulletin's repeat gives the offices that were left out another subject and other fields

**Fixed.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): "A repeat keeps the first try's subject and fields."

**How it shows.** A bulletin leaves an office out, and is repeated under its key with another subject and field. It keeps its id, and its two recipients read different ones.

**Cause.** `accept` in `crates/api/src/outbox/bulletins.rs` makes the new messages from the repeat's envelope.

**Fix.** A repeat that adds offices takes the subject, file name, type and fields from a message that has not settled. Once all have, those are erased, and only a keyed hash of them is kept. A repeat with others then gets 409 if it would add an office. Keeping the words themselves would have broken the promise of erasure.

**Cost.** One more small record for each keyed bulletin.

**Test.** `sending/bulletin_repeat_changes_its_subject.py`.
