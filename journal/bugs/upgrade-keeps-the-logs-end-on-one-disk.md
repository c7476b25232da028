# An upgrade after a power cut leaves the last accepted mail on one member's disk

**Fixed.** Found by an independent tester (a model). By its code, the upgrade to 0.6.0 had the same gap.

**Promise.** "With three or more, any one can be lost with its disk, and no mail is lost or repeated." "`replace` and `remove` refuse a dead member that may have such a copy" (docs/members.md).

**Trigger.** Three members of 0.6 lose power, and next start with this version. The guide says to stop them with SIGTERM, but only warns that they "may refuse the upgrade" otherwise. The one that is to apply the log's end lacks the disk for its upgrade, and exits. It is replaced. The loss of its disk at any time before the others have copied it would do as well.

**How it shows.** `member replace 1` exits 0 with no `--lose-mail`. The office serves, and knows nothing of the mail that it accepted since the databases' last sync, which is up to half a second's: all 30 notes of a burst in one run. If that member is replaced without having started this version, all arrive.

**Cause.** `plan` (crates/group/src/member/process/upgrade_plan.rs) gives one voter `ApplyTail`, and the others `DropLog`. Those upgrade at once and erase their old logs, before the one has applied anything. They keep no note that the log went further, so once that one is declared dead, their floor is their own.

**Fix.** Every voter whose log has such entries keeps them, translated, and marks its database as salvaged. That mark already meant "copy another, or serve if nobody has better". A salvaged member now ranks by how far it could apply, and takes no snapshot that ends before that. The special case by which one with a log served at once is gone. Letting all apply their logs was rejected before, since their outcomes can differ.

**Test.** `upgrade_keeps_the_logs_end_on_one_disk.py`. `replay_outlives_its_member.py` loses that disk during the replay. The first script's set-up once failed one run in ten. The likely cause is that it took SQLite's sync of a new log header for a sync of the note. It now compares frames alone. Holding all syncs back did not work, since the send itself waits for one.

**Cost.** Such a member reads as waiting until it has its copy. Still no majority matches the outcomes of the replayed entries.
