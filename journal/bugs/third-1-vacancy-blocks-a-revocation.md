# Our refusal of vacancies held up a revocation

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** An office with no link was handed a revocation, in one batch with a vacancy that was long published. It refused both, and later
sent its waiting mail to the seized office.

**Cause.** [The refusal](admin-10-removal-makes-a-second-quorum.md) is of a whole request, and a signer hands in all that the office lacks.

**Fix.** After a refusal the command hands in the rest without other signers' vacancies. `roster update` then still fails, and says what was taken.

**Test.** `tests/bugs/rotations/vacancy_blocks_revocation.py`, which failed before.

**Cost.** Such a revocation waits the 10 s for which the office hopes for a quorum. A program that posts a whole roster gets 422 for all of it.

**Tried, and wrong guesses.** We first sent all operators' updates in a second request. But an office that was away for long is let off the check only
because the same request replaces all its relays.
