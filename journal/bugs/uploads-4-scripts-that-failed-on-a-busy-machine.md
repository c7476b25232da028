# Four scripts failed once on a very busy machine

**Found by.** One run of all tests. An independent tester (a model) looked for the causes.

**`room/full_sender_wedges`.** Spares gave way for queued mail only at a round every 10 s, and each round let about two messages go. So the script used some 44 of its 60 s when nothing went wrong, as it did with 0.5.
The round now comes within a second while mail waits for room, and the script uses some 34 s. The rest is the thin links and the retries.

**`files/old_id_cancel_erases_whole_file`** called a file lost that had not come again within 40 s. In that run 40 MiB had three times failed a deadline of 20 s, twice on a fast link, and the sender warned `recipient_rolled_back` every 10 s
to the end. With the network and 45 busy loops on one core the same shows: that warning comes for as long as the recipient lacks a piece, and the file took 33 and 49 s. It came whole, with no repair, and in the same 175 MiB of shares
as the first time. So it was most likely slow, and not lost.

**`receiving/two_recvs_truncate_file` and `files/page_bulletin_sends_files_tail`** timed out in their set-up, on 400 MiB in 120 s and 47 MiB in 90 s. Their logs show no fault, and both passed since. That fits the starved rate above, but does not prove it.
