# Cancel and Remove missed a batch that a crash had left out of a letter's record

**Found by.** An independent tester (a model), by reading.

**How it showed.** Until the next sweep, a letter whose last batch was accepted but not recorded could be erased, or
cancelled in part, while those messages went on.

**Cause.** Both acted on the record alone. Cancel also ran outside the lock and the tenure that all other writes of the page hold.

**Fix.** Both first complete the record from the batch's idempotency keys, as the sweep does, and Cancel reads it under the lock.

**Test.** `crates/node/tests/api/keeping.rs`, `a_letter_whose_record_was_lost_is_not_erased...`. The sweep runs at each start, so the test
starts the office with a roster that lacks the recipient.

**Cost.** One look-up of keys for a letter that is not all sent.

**Tried and set aside.** The same tester suspected that a stalled keeper's sweep could collect a message that had been put back. It cannot:
every write names its tenure, a collect too.
