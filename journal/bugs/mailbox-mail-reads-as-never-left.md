# `status` says that no share has left, of mail that a mailbox had or has delivered

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `status ID` shows a message's "shares against the cap" (docs/cli.md). "The sender's audit has the sharing of the first leg" (docs/mailboxes.md).

**Trigger.** Plain use. A note is `held`, and is then cancelled or delivered.

**How it shows.** "overdue (cancelled). This office has no record of any share of it leaving", though the mailbox had the whole note. 3 of 3 runs, and the control passes. It says the same of a note that reads `collected` (1 run).

**Cause.** `show_message` (src/inspect/status.rs) knows that a message was sealed only while its state is `held`.

**Fix.** Keying a parcel sets its message's `after_ms.keyed`, and `status` goes by that. See [What a message's row says](../one-row-for-a-message.md).

**What is left.** Mail that 0.6 sealed has no such time.

**Test.** `mailbox_mail_reads_as_never_left.py`
