# A restored delegate gave an office's id to another, or undid its revocation

**Found by.** A lead of an independent tester (a model), which we then ran.

**How it showed.** The delegate's folder was put back from a backup, and signed without catching up. It enrolled an office under an id that was taken
by then, and renamed it. `roster update` said "Published", and the first office was gone, with its mail going to the second. Two changes to an office
that had been revoked since put its key back in force.

**Cause.** A fork was found only by two updates of one version. The second change overwrote the first, which was the only such update.

**Fix.** Under one delegate key, a node refuses an entry whose first key is not that of the entry which it would replace. It also refuses one whose
key is in force, if it knows of more times that this key was voided than the entry lists. `--bring-back` now lists the key among the office's own
former keys, which every later change inherits. That needs no new format, and a folder that never saw the revocation cannot do it.

**Test.** `tests/bugs/roster/restored_delegate_hides_fork.py` and `restored_delegate_undoes_revocation.py`;
`a_signer_that_never_knew_of_a_voiding_undoes_none_and_one_that_names_it_does`.

**Cost.** A reissue by the same key no longer heals a fork whose other side revoked an office. The documented cure, a new key, does.

**Tried, and wrong guesses.** A check in the commands is not enough, since a new office publishes its own enrolment. Naming each entry's predecessor
only moves the fault to a third write. For the same reason the seal finds only some forks. We long thought that a node could not tell a revival from a
fork without a new signed field. A reissue from an earlier roster must list the key as often as the latest does, or a node that missed it would refuse all
that follows.

**What is left.** An entry keeps eight former keys. With that many, neither check can tell.
`a_restored_signer_undoes_no_revocation_of_an_office_with_many_former_keys` shows that, and is expected to fail.
