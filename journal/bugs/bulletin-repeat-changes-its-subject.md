# A bulletin's repeat gives the offices that were left out another subject and other fields

**Open.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): "A repeat keeps the first try's subject and fields."

**How it shows.** A bulletin leaves an office out, and is repeated under its key with another subject and field. It keeps its id, and its two recipients read different ones.

**Cause.** `accept` in `crates/api/src/outbox/bulletins.rs` makes the new messages from the repeat's envelope.

**Fix to try.** Take the envelope of an earlier message that still has one. If all are erased, there is none to keep, so say that in the guide.

**Test.** `sending/bulletin_repeat_changes_its_subject.py`.
