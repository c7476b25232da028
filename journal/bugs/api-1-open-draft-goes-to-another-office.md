# An open draft went to the office that took its recipient's name

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** A draft was reopened, its recipient was renamed, and the writer typed on. The letter went to whichever office took the
old name, or to nobody.

**Cause.** The page knew recipients only by name. A save from a new editor looked all names up again, on the guess that it had loaded the
draft under the present ones. A reply and an open list of offices had the same gap, and so had the moment between loading a letter and
accepting it.

**Fix.** `/v1/offices` and the page's items give each office's id. The page keeps the id that a name had when it was chosen, and sends it
with each save. A letter is accepted for those ids.

**Test.** `tests/browser/renames.test.js`; `tests/bugs/page/open_draft_goes_to_other_office.py`.

**Cost.** `/v1/offices` has one more field.
