# An old roster drops half a file of the key in force

**Found by.** An independent tester (a model). Commit `15955353` made it.

**Promise.** Mail that a recipient loses before it is collected is sent again. [The operations guide](../../docs/operations.md) has the `roster` kept apart from backups, so that copy may be older.

**How it shows.** A successor's file is half arrived. The recipient is restored from a fresh backup, with a roster from before the succession.
It drops the pieces, and the file fails at its sender, which must send it anew.

**Cause.** `drop_files_of_ended_keys` (`crates/protocol/src/order/cursors/files.rs`) takes any key but the roster's for ended, also a later one, and does not wait for the roster to be confirmed.

**Fix.** Only a key that the roster lists as former or revoked counts as ended.

**Test.** `files/old_roster_drops_a_successors_file.py`.
