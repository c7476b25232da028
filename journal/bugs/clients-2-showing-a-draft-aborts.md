# Showing a draft while it was sent aborted the office

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** `GET /v1/mail/ID` beside a save and a send of that draft ended in a division by zero, after some hundred letters.

**Cause.** The letter was read before its dispatch, so an old letter could meet a new dispatch. The code divided the dispatch's count by the
letter's parts, and trusted the two to fit.

**Fix.** The dispatch is read first, since a letter no longer changes once it has one. Every use of the pair (showing, sending the rest, the
sweep) checks that they fit. One that does not is shown as damaged, with its fate unknown, and is not sent.

**Test.** `crates/node/tests/api/page.rs`, `a_letter_that_does_not_fit_its_dispatch...`. The tester's racing script ran 592 letters without
a crash; it was dropped, since it took 90 s and could pass by luck.

**Cost.** None.
