# A letter that was erased unread read "Picked up"

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** Remove, then Erase now.

**Cause.** Only the timer turned unread mail down.

**Fix.** Both erase through one function. On a full disk, where a read mark cannot be stored, Erase still counts as picked up.

**Test.** "a letter that is erased unread is turned down", in `tests/browser/wording.test.js`.
