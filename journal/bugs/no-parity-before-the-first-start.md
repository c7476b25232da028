# A repaired or restored store had no parity until it started

An independent tester (a model) saw it in the code. It is fixed.

One page that went bad between `repair`, `restore` or `key adopt` and the next start stopped the office.

**Cause.** Only a start summed the pages.

**Fix.** Each of those commands now ends by doing so, which reads the database once more.

**Test.** `damage/bad_page_before_the_first_start.py`
