# An upgrade of members that fails for lack of room leaves neither version able to start

Found by an independent tester (a model) in 0.7.0.

**Promise.** The first start "needs as much free disk as `store.db` takes, and changes nothing without it" (CHANGELOG.md, docs/store.md).

**How it shows.** Members of 0.6 lose power, and are upgraded on nearly full disks. All exit with "No space left". 0.6 then exits at all three: "a later version wrote this log". With room, 0.7 starts and has the mail. 0.6.0 does the same to one member of 0.5.

**Cause.** `agree_to_upgrade` (crates/group/src/upgrade.rs) rewrites the log with `earlier::keep` before anything has looked for room for the store's copy.

**Fix.** A member looks for room before it answers any poll: for the database's pages in use, its lists of mail once more, and its log. Without that it exits, and the others wait unchanged. Fifteen runs with 2 to 12 MiB free each either upgraded or could go back.

**Cost.** A member needs room for its log too.

**What is left.** It is an estimate, and another program can take the room after the look. Free some, and start 0.7 again.

**Test.** `upgrades/upgrade_without_room_bars_the_way_back.py`. The set-up of `upgrade_keeps_the_logs_end_on_one_disk` relied on this bug, and now fills the disk after the look.
