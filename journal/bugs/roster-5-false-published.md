# `revoke --office` said "Published" for a change that the office never got

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A delegate's folder that was one change old signed a second list of the same version. The office kept its own, and the seized key
read on.

**Cause.** Only version numbers were compared, so nothing was posted, and the office's old `roster_published` was reported.

**Fix.** The signer takes in the office's list before it signs, which finds a fork. "Published" needs the office to hold the changed entry itself.

**Test.** `tests/bugs/quorums/false_published.py`.

**Cost.** One more request for each command.
