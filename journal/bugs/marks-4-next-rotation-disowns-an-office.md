# A routine reissue disowned a working office

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** After a theft, `--as-in` had disowned an entry, and the new key had enrolled that office's key again. At the next rotation the
third key started from an old file, and `reissue --office` voided the office.

**Cause.** [Our fix](reissue-2-duplicate-undoes-a-revocation.md) took the former key of any entry that the signer had not seen for a voiding, also of
one that was only disowned.

**Fix.** That counts only against an entry that the signer had. If it knew of neither, the key that signed both has settled it.

**Test.** `tests/bugs/rotations/next_rotation_disowns_office.py`, which failed before.

**Cost.** None.

**Tried, and wrong guesses.** Passing over all disowned entries is simpler. But one may hold a key that was really revoked, which a signer with an old
roster could then enrol.

**Since.** That test of what the signer knew was wrong [both](rotations-3-routine-reissue-disowns-an-office.md)
[ways](rotations-5-refused-roster-revives-a-key.md), and missed [a duplicate's successor](lead-duplicates-successor-takes-the-real-name.md).
A role that was given to a duplicate ends with it, as a disowned office's does. The command names the duplicate, and not the role.
