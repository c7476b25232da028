# The repeat of an accepted bulletin got 507

**Found by.** An independent tester (a model), under load.

**How it showed.** One office had been left out, and the whole outbox was full at the repeat. 507 says that nothing was accepted, so a client whose first
answer was lost learnt no id, and could send the bulletin again under a new key.

**Cause.** The repeat added a message for that office, and its refusal refused the whole request.

**Fix.** A repeat that finds no room leaves those offices out again, and answers 202.

**Test.** `crates/node/tests/api/bulletins.rs`, `a_repeat_that_finds_the_outbox_full...`.

**Cost.** None.
