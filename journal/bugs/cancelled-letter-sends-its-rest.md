# A cancelled letter still offered to send its file

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** A letter that was not all sent read the same after a cancel, and Send the rest delivered the file without its text.

**Cause.** A cancel reached only accepted messages, and the letter kept no note of it.

**Fix.** The cancel ends the letter's dispatch, with one optional field. The rest reads as cancelled, and is refused from then on.

**Test.** "a letter that is not all sent can be cancelled, and only then removed", in `tests/browser/choices.test.js`.
