# A new relay or office spread a removal that every older node refused

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** On the small side of a cut, HQ refused the removal of three operators. An operator who had the same file replaced a relay, and that
relay passed it on.

**Cause.** Signers' folders took any removal, and a new node has no earlier roster to compare with.

**Fix.** A signer's folder refuses the removal of several operators at once, without the flag.

**Test.** `tests/bugs/roster/removal_passes_unasked.py`. The tester's script showed the bug before.

**Cost.** One flag for each signer, after such a removal.

**Tried, and wrong guesses.** Refusing single removals too would stop the scripts by which operators keep their rosters fresh, after every ordinary
removal.

**What is left.** Removals that a signer is given one at a time pass, and so does the file as a new node's first roster.
