# A failure's warning ended when the letter had gone again to only one office

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** "1 failed" disappeared with another office still lacking the bulletin.

**Cause.** Any new copy dismissed the original's warning.

**Fix.** It is dismissed once every failed delivery has gone again.

**Test.** `tests/browser/choices.test.js`, "a letter's warning stays...".

**Cost.** None.
