# A flipped bit in the header of a log file keeps a member down

**Found by** an independent tester (a model).

**How it showed.** Each start exited with "is damaged, or was written under another key". The sweep of bad blocks found that a sector of the log which cannot be read does the same.

**Cause.** Any other damage only shortened the log. A header that did not open was an error, as was a failed read.

**Fix.** The database opens first, under the same key, so such a file counts as empty. A member with company reads a file up to its bad sector. A lone member still exits on a failed read, since that may pass, and nobody else has the entries.

**Test.** `members/flipped_log_header_keeps_member_down.py` and `members/one_members_bad_block.py`.

**A slip.** The first fix also erased a log that was written under another key, which `the_log_is_encrypted_and_a_restart_keeps_it` caught. Only a member with company now gives such a file up, so a lone one still stops, as in 0.6. Asking whether the key opens another file failed, since there is often only one.
