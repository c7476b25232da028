# After a held file that does not fit is cancelled, its sender's later held mail stays stuck

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** The README's cure for a held file without room is "Free room, or cancel it". "Mail arrives in the recipient's next shift" (docs/mailboxes.md).

**Trigger.** A small disk and plain use. A held file of 40 MiB meets 30 MiB of room. Both offices are on, the sender cancels it, and it reads `failed`. The recipient's machine stays on while its line comes and goes. The sender leaves a note of 12 bytes while the line is down.

**How it shows.** The note is still `held` after two shifts of each office. The recipient's inbox is empty. 2 of 2 runs. If the file is cancelled while the line is down, the note arrives: 2 of 2.

**Cause.** `Opener::held_up` (crates/protocol/src/mailbox/opener.rs) is cleared only by a tombstone, by damage or by room for the file. A skip under a direct offer leaves it, so `take_mailbox_with_room` (conversation/receive/mailbox.rs) never lets the mailbox's stream go on. From the code, the file's deadline does not clear it either, and a restart of the recipient does.

**Fix.** What waits is stored with its place and its deadline, and `Waiting::is_over` looks at both on every step. The cancel now also brings a tombstone, which ends the wait too.

**Test.** `cancelled_file_blocks_held_mail.py`
