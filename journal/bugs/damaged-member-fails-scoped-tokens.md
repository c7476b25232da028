# A damaged member answered scoped tokens with 500

**Found by.** An independent tester (a model), as a lead.

**How it showed.** A member's page of tokens went bad. Until it had copied its database afresh, it answered 500 `internal`. Clients try the next member only on 503.

**Cause.** The check of a token turned every error of the store into `internal`, also the one that means "another member has it".

**Fix.** That one is `busy`. It costs nothing.

**Test.** `damage/damaged_member_fails_scoped_tokens.py`.
