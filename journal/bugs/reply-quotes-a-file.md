# A reply quoted a whole CSV, and was too long to send

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** A file of 311 KB from `splitmesh send`. A reply to a subject of 255 bytes was refused too.

**Cause.** The view of a text file passed for the letter's text, and "Re:" was added with no regard for the limit.

**Fix.** A file is not quoted, and the subject is cut to fit.

**Test.** "a reply quotes no file, and fits the longest subject", in `tests/browser/wording.test.js`.
