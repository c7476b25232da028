# A cancelled letter read "Not delivered", and its text then arrived

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** The recipient was paused, and the letter had a large file.

**Cause.** The worst message spoke for the letter, and a failed piece counted as worse than an overdue text. An office that a bulletin had
passed over in part was the same.

**Fix.** Any message that may still arrive speaks first.

**Test.** `tests/browser/choices.test.js`, "a cancelled letter is not called undelivered...".

**Cost.** A letter with one failed part reads as moving until the rest has settled. The count of failures shows it at once.
