# A letter that was not all sent could be erased but not cancelled, and arrived

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** A letter read "Not all sent", with parts in the outbox. The page offered Remove and no Cancel. After its erasure those
parts were delivered.

**Cause.** The page judged "under way" by the one state that speaks for a letter, and `interrupted` outranks `waiting`. The office removed
whatever it was asked to.

**Fix.** A delivery says whether any of it is `pending`, and the page offers Cancel by that. The office refuses to remove or erase a letter
that has a pending message or is being accepted. Sending the rest takes a letter out of Removed.

**Test.** `tests/browser/choices.test.js`, "a letter that is not all sent..."; `crates/node/tests/api/page.rs`,
`a_letter_that_is_under_way...`; `tests/bugs/page/partly_sent_letter_removed_yet_goes.py`.

**Cost.** Such a letter must be cancelled before it can be removed.
