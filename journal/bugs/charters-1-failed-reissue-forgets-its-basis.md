# A failed reissue, or a restored folder, made the next repeat revive a seized key

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** The new key had brought Goma back, and later revoked and succeeded it. A reissue with the wrong file failed. The next, with the
right file and the same names, voided the successor and put the seized key in force.

**Cause.** [Our fix](votes-4-repeat-revives-a-seized-key.md) kept "this is a repeat" only in a note in the signer's folder, and emptied the note
before any check.

**Fix.** The note changes only once the updates are made. A key that has signed the list and has no note refuses `--as-in`. And whatever the note
says, a key that the list shows as voided twice since the earlier roster stays void, once the key in force has written its entry.

**Test.** `tests/bugs/reissues/failed_reissue_forgets_basis.py`, which failed before;
`a_key_that_was_brought_back_and_then_seized_stays_void_whatever_is_named`.

**Cost.** A key that reissued under 0.4 must run a plain `reissue` before its first `--as-in`. To bring one key back twice takes a roster from after
the first time.

**Tried, and wrong guesses.** We looked for a way to do without the note. The list cannot tell a plain reissue, which signs a thief's entries too,
from the new key's own later work. The basis could be kept in spare bits of the roles, but an operator's list has none.

**What is left.** A backup that has an older note can still give a replaced relay back, if it is named again.
