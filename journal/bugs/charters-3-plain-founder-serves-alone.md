# A founder's folder from when it was a plain office served alone

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office grew to three and published that. The first machine came back from a copy made before `member add`. It served as a plain office, and gave a used idempotency key a second id, while the others waited for it.

**Cause.** [The guard](known-3-old-founder-serves-alone.md) asked only lone members. A plain office never read its profile's word that it has members, and its claim of an epoch then erased that.

**Fix.** A plain office stops on that word, and marks its `data`, unless its store is new or was restored. A store that a start finds to be a copy used to look restored, and now says that it is not. An office that is outdated claims no epoch, so the word stays.

**Test.** `tests/bugs/members/plain_founder_serves_alone.py` failed on the code before.

**Cost.** To go back to such a folder on purpose, delete `data/outdated`.

**What is left.** A plain office with no link must accept mail, so it serves until it has one. If it is a copy in new files, and restarts before then, it has stored that it is old, and is taken for restored.
`tests/bugs/members/plain_founder_serves_offline.py` shows the first, and is expected to fail.
