# A sender's crash marked its first mail to an office that had once been restored

**Found by.** An independent tester (a model), on real processes. [Our own fix](known-13-both-disks-go-back.md) caused it.

**How it showed.** A recipient lost its disk. Later another office first wrote to it, and crashed before the mail had left. That mail came marked `redelivered`.

**Cause.** A sender that has crashed doubts its mail if the recipient's store is not the one that it remembers. One that remembered none took any but the first for a change.

**Fix.** With its first mail for an office, a sender notes the store that the roster names. The mail can reach no earlier one.

**Test.** `tests/bugs/rollbacks/crash_marks_first_mail.py`.

**Cost.** One write for each such pair.

**What is left.** A sender that had met the recipient's old store still marks such mail after a crash, as the manual says. So does a crash before that note is on disk.
