# A stale tab said "has not been sent" of a letter that another had sent

**Found by.** An independent tester (a model), in Chromium.

**How it showed.** That invited a second copy.

**Cause.** The tab asked what had become of the letter only after it had taken a new id.

**Fix.** It asks under the old id, and says that another tab sent it.

**Test.** "Send in a stale tab says that another tab has sent the letter", in `tests/browser/wording.test.js`.
