# A cancelled file still crosses the recipient's link, and later notes wait behind it

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** A cancelled message is "given up, and sent no more" (docs/api.md). An office that is on for 30 s, and "as long as its mail needs on its link", gets its mail in that shift (docs/mailboxes.md).

**Trigger.** Plain use. A file of 100 MiB is held. Its sender cancels it, stays for 10 s, sends a note on another channel, and goes off. The recipient has a shift of 60 s at 8 Mbit/s.

**How it shows.** The note does not arrive. The recipient has downloaded 58 MB, and its inbox is empty. 2 of 2 runs. With no file the note arrives at once: 2 of 2.

**Cause.** A tombstone is sealed for the recipient, so the mailbox does not know what it withdraws. All of one sender's parcels of a priority are one stream (`Office::take_parcels`, crates/protocol/src/office/mailbox.rs). The recipient learns that a parcel is dead only by fetching it. From the code, mail that is past its deadline, or has gone directly, is kept and sent in the same way.

**Fix.** The tombstone lists labels, and the mailbox erases those parcels. See [A cancel erases held mail](../cancels-erase-held-mail.md).

**What is left.** Mail that has gone directly, or whose deadline passes while its sender is off, is still passed on and dropped. So are parcels that 0.6 sealed.

**Test.** `cancelled_file_still_crosses.py`
