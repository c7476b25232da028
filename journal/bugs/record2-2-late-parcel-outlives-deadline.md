# The wait for a mailbox was added to held mail's deadline

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Mail was sealed while its mailbox was down for 45 s, and arrived 20 s after its deadline.

**Cause.** The [header's deadline](known-20-deadline-while-sender-is-off.md) counted from the mailbox's date whenever that gave a later moment, to
allow for a sender that had just been resumed.

**Fix.** The mailbox's date counts only if it lies past the deadline. A sender that knew the time would have withdrawn the message by then.

**Test.** `tests/bugs/mailboxes/late_parcel_outlives_deadline.py`.

**Cost.** It shortened the deadline of mail that was sealed just after a suspend, [until sealing waited for the time](record3-3-resumed-sender-expires-early.md).
