# The page calls a good link old when it is pasted for a token

Found by an independent tester (a model). [The prompt for a token](history-keeps-the-link.md) made it, so no release has it.

**How it showed.** Under 0.6, staff were given whole links. One who pasted hers read "That token is old, or is for another office".

**Cause.** All that was pasted was tried as the token.

**Fix.** The prompt takes the token out of a link.

**Test.** "a whole link of version 0.6 can be pasted for its token", in `tests/browser/links.test.js`
