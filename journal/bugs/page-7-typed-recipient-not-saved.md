# A recipient whose name was typed without Enter was not saved

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** After "Draft saved" and a reload it was gone, though Send accepts a name typed so.

**Cause.** The text became a choice only at Enter, Tab or Send.

**Fix.** It does when the field is left, unless the whole window lost the focus, since the name may then be half typed.

**Test.** `tests/browser/choices.test.js`, "a recipient whose whole name was typed...".

**Cost.** None.
