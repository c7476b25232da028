# `backup` said "verified" of damaged ledgers, keys and history

**Found by.** An independent tester (a model), as a lead from reading. A test confirmed it.

**How it showed.** With one row of `ledgers`, `keys`, `history` or settled mail altered, the backup counted no damage. After a restore a queued message
would fail as `corrupt`, or an audit would fail, and the operator might have destroyed the last sound backup.

**Cause.** [The earlier fix](backups-6-backup-verifies-damaged-mail.md) opened only content and the rows that a start checks. The rest was copied unread.

**Fix.** Each of those rows is opened as it is copied, and counted and logged if it fails. The command then keeps the file and exits 1.

**Test.** `a_backup_counts_each_damaged_ledger_key_and_settled_message` in `store/tests/damage.rs`.

**Cost.** A backup decrypts the history once. Every backup exits 1 until a damaged block has expired.
