# Mail that nobody has seen is marked `redelivered` or `maybe_delivered`

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** A recipient is killed, or loses its disk, with mail under way or in its inbox. That mail is marked, though no client had it.

**Test.** In `tests/bugs/rollbacks`, `unseen_mail_marked_redelivered.py` and the sweep `marks_follow_what_was_shown.py` pass. `reboot_marks_unseen_mail.py` is expected to fail.

**Why no record on the disk can fix it.** The mark says that a client may have had the message, which is true. The script's history is: deliver, kill, start. Compare: deliver, snapshot, list, roll back, start.
The disk is bit for bit the same, whatever record a listing would write, since the snapshot lacks that record. The relays have heard the same too, unless a listing must first reach a quorum of them,
and an office with no link must still show its mail. The second history needs the mark, or a message is acted on twice. So the first has it too.

A record before each listing would therefore trade a needless mark for a missing one. It would also keep an office with a full or failing disk from showing its mail, which is how it gets room.
After a lost disk there is no record at all.

**What to do.** Compare the id with those that you have handled.

**A further reader (a model), on that argument.** Stands. A record of each listing at the relays would help only if no listing could do without it.
But a revoked office has no links, and P57 says that its inbox can be read. Once one listing can go unrecorded elsewhere, no start can rule it out. A
needless mark is the safe error.

**Fixed for a restart with no reboot.** The argument leaves out the machine's memory, which no disk's rollback takes back. An office of one machine keeps its incarnation and the highest order that it has shown in `/dev/shm`,
before any client hears of that message (`crates/api/src/inbox/shown.rs`). The next run believes the note if it is from the store's last start, the epoch is the same, and more relays than there are jammers name that start as the last.
A run in between on this machine replaces the note, even with no link. One on another machine is known to the relays, or else is a copy that shows its own inbox, which a running original would not have marked either.

A record on the disk at a clean stop was weighed, and is wrong: stop, snapshot, start with no link, list, roll back. The first try asked for a *witnessed* start, and so still marked all after a kill,
since the relays hear of new mail only every 30 s. They need only know of no later start.

**Cost.** A file of 16 bytes in memory for each office. After a start with unseen mail, a listing waits for the relays, for 5 s at most, and marks that mail until they have answered.

**Still open.** A reboot, a new container and a restart of all members mark the whole inbox. A crash marks mail that was under way.
