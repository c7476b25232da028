# A lone member that loses its log is told of a false loss

Found by an independent tester (a model).

**Promise.** `repair` needs `--lose-mail` only if it would lose mail, and counts that truly.

**How it shows.** A killed lone member loses `store.db-wal`. A start and `repair` refuse. With `--lose-mail`, it says that the last writes are lost and that sends must be repeated. All of them come back, so a repeat without a key arrives twice. Version 0.6 passes.

**Cause.** A lone member now [counts each commit](lone-member-has-no-parity.md). `lose_last_commits` reports the difference, though the log of the group has those commits.

**Fix.** `repair` asks whether the group's log has purged anything that the database lacks. If not, it goes on unasked and reports no lost writes.

**Test.** `damage/lone_member_is_told_of_a_false_loss.py`
