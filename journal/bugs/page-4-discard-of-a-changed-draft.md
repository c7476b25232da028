# Discard removed a draft that another tab had changed or sent

**Found by.** An independent tester (a model), in Chromium, on 0.4.0.

**How it showed.** A sent letter left Sent and was delivered, or newer words went to Removed.

**Cause.** `PATCH /v1/mail` named only ids.

**Fix.** A removal or an erasure names what the tab saw: a draft's version, how much of a received letter had come, and whether it was in
Removed. The office compares that under its lock for writes (`api/mail/changes.rs`), and leaves alone what has changed.

**Test.** `tests/browser/tabs.test.js`, the two tests of a draft that "is not discarded"; `crates/node/tests/api/page.rs`,
`removal_and_erasure_leave_a_letter...`.

**Cost.** None.
