# A restore brings back letters that were removed after the backup

**Found by.** An independent tester (a model), from reading.

**How it shows.** We removed one letter before a backup and one after it, and restored. The first stayed in Removed, and the second was back
in the inbox.

**Why no fix is possible.** Only the lost disk knew of the removal. For its first hour nobody else is told, so that it can be undone. After
that the sender hears `collected`, but cannot tell a removal from a program's collecting, whose own copy the same failure may have taken. So
the letter is shown again, as [the guide](../../docs/operations.md) says of all mail that was collected after a backup. Hiding it on a guess
would lose mail.
