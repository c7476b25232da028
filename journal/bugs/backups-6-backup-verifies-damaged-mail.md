# `backup` said "verified" of a copy that lacked mail

**Found by.** An independent tester (a model).

**How it showed.** With the end of `bodies` gone, `backup` exited 0. After the restore 6 of 10 messages never arrived.

**Cause.** Content was copied unchecked, and only the stream's digest was verified.

**Fix.** Each piece is opened while it is copied. The stream ends with a count of what is damaged, lost or unreadable, and the office's log
names it. The command keeps the file, and exits 1.

**Test.** `a_backup_counts_the_mail_that_it_lacks_and_restores_the_rest` in `store/tests/replacing.rs`;
`tests/bugs/backups/backup_verifies_damaged_mail.py`.

**Cost.** A backup decrypts all content once. 0.4 refuses a backup that has such a count.
