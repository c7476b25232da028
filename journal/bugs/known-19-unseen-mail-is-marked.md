# Mail that nobody has seen is marked `redelivered` or `maybe_delivered`

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** A recipient is killed, or loses its disk, with mail under way or in its inbox. That mail is marked, though no client had it.

**Test.** `rollbacks/unseen_mail_marked_redelivered.py` is expected to fail.

**Why no record on the disk can fix it.** The mark says that a client may have had the message, which is true. The script's history is: deliver, kill, start. Compare: deliver, snapshot, list, roll back, start.
The disk is bit for bit the same, whatever record a listing would write, since the snapshot lacks that record. The relays have heard the same too, unless a listing must first reach a quorum of them,
and an office with no link must still show its mail. The second history needs the mark, or a message is acted on twice. So the first has it too.

A record before each listing would therefore trade a needless mark for a missing one. It would also keep an office with a full or failing disk from showing its mail, which is how it gets room.
After a lost disk there is no record at all.

**What to do.** Compare the id with those that you have handled.

**A further reader (a model), on that argument.** Stands. A record of each listing at the relays would help only if no listing could do without it.
But a revoked office has no links, and P57 says that its inbox can be read. Once one listing can go unrecorded elsewhere, no start can rule it out. A
needless mark is the safe error.

**Tried, and taken back.** The argument leaves out the machine's memory, which no disk's rollback takes back. So an office of one machine kept the highest order that it had shown in `/dev/shm`, and the next run believed that note if the relays knew of no start in between. That spared unseen mail the mark after a stop or a kill, though not after a reboot or at members.

An independent tester (a model) then got collected mail again with no mark in two ways: [the staff page passed the note by](mail-read-on-the-page-is-unmarked.md), and [a run with no link and other memory leaves no trace](mail-collected-elsewhere-is-unmarked.md). The second is the argument above once more, with the memory the same too. Both scripts stay, for the next attempt.

A record on the disk at a clean stop is wrong as well: stop, snapshot, start with no link, list, roll back.

**The two histories, in full.** In the first, mail arrives unseen, the machine is switched off, and it starts again. In the second, its disk gets a snapshot while it is off, runs elsewhere with no link, shows the mail, and is put back.
At the last start the disk, the memory, the relays and every peer are the same in both. Promise 1 needs the mark in the second, and an office with no link must show its inbox. So the first has the mark too, which P7 allows.
