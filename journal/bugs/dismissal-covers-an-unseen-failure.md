# A dismissal that is slow to arrive covers a failure that nobody saw

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** A count beside Sent shows mail that failed, and the letter stays until its warning is dismissed (docs/page.md).

**How it shows.** A letter to two offices is turned down by one. Its writer presses Dismiss warning, and the request is held up. Meanwhile the other turns it down. The letter then has no warning.

**Cause.** `Marks::edits` (crates/api/src/mail/changes.rs) stored the letter's count of failures when the request arrived.

**Fix.** It stores the count that its user saw, as a read mark does.

**Test.** `tests/browser/delays.test.js`: "a dismissal covers no failure that came after it".
