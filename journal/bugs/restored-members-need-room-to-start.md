# A restored backup of members does not start on a nearly full disk

Found by an independent tester (a model) in 0.7.0.

**Promise.** On a full disk "the office still starts, its inbox can be read and collected" (docs/store.md).

**How it shows.** A backup of members is restored with 20 MiB to spare, and `restore` says that the office can be started. The office exits, and blames an upgrade. Nothing is lost, and it starts with the 128 MiB that docs/members.md asks for.

**Cause.** Since [a restore makes no second copy](restore-needs-more-disk-than-told.md), the first start must move the bodies (`renew_content`, crates/store/src/content/renewal.rs). Those commits are refused on a nearly full disk.

**Fix.** That move may use the store's reserve, and its commits shrink to an eighth of the free disk. Each frees what the next writes over.

**Limit.** It still needs room for one body and the database's log.

**Test.** `backups/restored_members_need_room_to_start.py`

**Since 0.8.** See [Answers that claim too much](../answers-that-claim-too-much.md).
