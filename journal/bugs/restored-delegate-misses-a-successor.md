# A restored delegate's revocation misses the successor

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A folder from before Goma's succession revoked Goma without `--office`, against the guide's advice to update it first. `roster update` took the file, said
"Published" and exited 0. The seized successor stayed in force.

**Cause.** A revocation voids a key, and that folder knew only the one that was void already.

**Fix.** A revocation has [a random stamp](../roster-last-leaks.md), and holds for every successor that does not repeat it.

**Tests.** `tests/bugs/reissues/restored_delegate_misses_successor.py` and `a_revocation_holds_for_every_successor_whose_signer_did_not_know_it`.
