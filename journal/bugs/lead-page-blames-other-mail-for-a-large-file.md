# The page blamed other mail for a file that was too large

**Found by.** Writing the missing test of the refusal at a file's first piece.

**How it showed.** With an empty outbox it said "Too many messages are waiting to go", and to try again later, which could never work.

**Cause.** One sentence stood for all of `outbox_full`.

**Fix.** It names both causes, and both cures. The translations are a model's.

**Test.** "a letter whose file cannot fit is refused at its first piece" in `tests/browser/choices.test.js`. It was not run on the old words.

**Cost.** None.
