# A restored delegate's revocation misses the successor

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A folder from before Goma's succession revoked Goma without `--office`, against the guide's advice to update it first. `roster update` took the file, said
"Published" and exited 0. The seized successor stayed in force.

**Cause.** A revocation voids a key, and that folder knew only the one that was void already.

**Fix.** None. `roster update` could fail when the latest statement of an office is a new revocation and the office stays in force. That misses one under a lower version,
which reads like the revocation that came before the succession.

**Test.** `tests/bugs/roster/restored_delegate_misses_successor.py`, expected to fail.
