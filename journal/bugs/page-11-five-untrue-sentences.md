# Five things that the page said were untrue

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** (a) A second Undo said "no longer here". (b) A text that a program had collected was "still on its way". (c) A file cut
by a reload looked whole. (d) "Nothing was sent" after a removal. (e) A colleague's letter was "Sent by a program".

**Cause.** (a) The item was looked up before the lock, and a missing mark was taken for an erasure. (c) What a reload keeps had no record of
unfinished files. The others claimed more than the office knows.

**Fix.** (a) It is looked up under the lock. (c) The record is kept. The other three sentences name every possibility.

**Test.** (a) `crates/node/tests/api/page.rs`, `undo_from_many_tabs...`. (c) `tests/browser/choices.test.js`, "a file that a reload cut
short...". (d) `truth.test.js`. (e) `tests/browser/tabs.test.js`, "a colleague's letter...". (b) is wording, with no test.

**Cost.** None.
