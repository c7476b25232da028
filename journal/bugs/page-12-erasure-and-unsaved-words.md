# The page erased a restored message, and lost words

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** (a) A message that was put back while another tab asked was erased. (b) Send lost a draft that another tab had erased.
(c) Closing the tab lost a text of 80 KB. (d) Steady typing was never saved.

**Cause.** (a) Erasing had no precondition. (b) The refusal was not taken for a conflict. (c) A browser lets no request of over 64 KiB
outlive its page. (d) Each key put the save off.

**Fix.** (a) A removal or an erasure names what the tab saw: a draft's version, how much of a received letter had come, and whether it was
in Removed. The office compares that under its lock for writes (`api/mail/changes.rs`), and leaves alone what has changed. (b) The words
become a new draft. (c) A long letter is saved at once. (d) A save begins within 400 ms of the first change.

**Test.** `tests/browser/tabs.test.js`, "a message that is put back..." and "Send keeps the words..."; `tests/browser/choices.test.js`, the
last two tests.

**Cost.** More saves while someone types. A tab that is closed against the browser's warning, with a long save under way, can still lose
that change.
