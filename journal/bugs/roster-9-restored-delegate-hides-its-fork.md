# A restored delegate gave an office's id to another, or undid its revocation

**Found by.** A lead of an independent tester (a model), which we then ran.

**How it showed.** The delegate's folder was put back from a backup, and signed without catching up. It enrolled an office under an id that was taken
by then, and renamed it. `roster update` said "Published", and the first office was gone, with its mail going to the second.

**Cause.** A fork was found only by two updates of one version. The rename overwrote the enrolment, which was the only such update.

**Fix.** Under one delegate key, a node refuses an entry whose first key is not that of the entry which it would replace.

**Test.** `tests/bugs/roster/restored_delegate_hides_fork.py`.

**Cost.** None. The cure for a fork is still a new delegate key.

**Tried, and wrong guesses.** A check in the commands is not enough, since a new office publishes its own enrolment. Naming each entry's predecessor
only moves the fault to a third write. For the same reason the seal finds only some forks.

**What is left.** Two changes to an office that was revoked after the backup still undo the revocation: `restored_delegate_undoes_revocation`. A node
cannot refuse that, since `reissue --bring-back` under the same key looks the same to one that missed the reissue. The way to try is a signed mark of
revival that later updates of the entry inherit.
