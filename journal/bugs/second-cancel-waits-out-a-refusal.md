# After one refused tombstone, later cancels do not stop held mail

Found by an independent tester (a model) in 0.7.0. The pause came with ad284d78. Before that, no cancel worked at a full mailbox.

**Promise.** "A cancel has the mailbox erase the message. Keep the sender on for a few seconds after it" (docs/mailboxes.md).

**How it shows.** The mailbox's disk is full. A held note is cancelled, and 35 s later a report on another channel. The sender stays on for 15 s more. The report is delivered.

**Cause.** A refused tombstone still erases its message. But `Depositor::tombstones` has one pause for all tombstones, which doubles with each refusal up to 15 minutes, so a new cancel is not even tried.

**Fix.** Only graves that have been refused wait for that pause. A new cancel also passes the pause between rounds.

**Test.** `mailboxes/second_cancel_waits_out_a_refusal.py`
