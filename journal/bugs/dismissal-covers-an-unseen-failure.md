# A dismissal that is slow to arrive covers a failure that nobody saw

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** A count beside Sent shows mail that failed, and the letter stays until its warning is dismissed (docs/page.md).

**How it shows.** A letter to two offices is turned down by one. Its writer presses Dismiss warning, and the request is held up. Meanwhile the other turns it down. The letter then has no warning.

**Cause.** `Marks::edits` (crates/api/src/mail/changes.rs) stores `entry.level` in a dismissal, and not the `level` that its user saw.

**Fix to try.** Store that `level`, as a read mark does.

**Test.** `tests/browser/open_bugs.test.js`: "a dismissal covers no failure that came after it".
