# Undo put back the wrong message

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** With the office down, Remove left the last removal's Undo showing. It restored that one, and the new one was erased an
hour later.

**Cause.** The notice was replaced only when the office answered.

**Fix.** Remove takes the notice down at once, and only the latest removal offers Undo.

**Test.** `tests/browser/choices.test.js`, "an earlier removal's Undo...".

**Cost.** None.
