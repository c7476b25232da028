# `reissue --as-in` forgot that a successor had been revoked

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** After the earlier roster, Goma got a successor, which was seized and revoked. After the reissue, an import or `succeed` enrolled
that key again, and it read mail.

**Cause.** The new entry kept only the voidings of the earlier roster's key.

**Fix.** It keeps every key that the latest entry shows as void. A successor that was still in force is forgotten as before, so that `succeed` can
name it again.

**Test.** `tests/bugs/reissues/as_in_forgets_seized_successor.py`, which failed before; `an_earlier_roster_forgets_no_successor_that_was_revoked`.

**Cost.** A real successor that the thief revoked needs a new key.

**Tried, and wrong guesses.** Adding the key to the list of former keys is not enough. The first in that list names the office's first store, so the
earlier key must come before it, and an entry that stays void then gets a key that nobody holds. A thief can list any keys, so they never take the
last two places.
