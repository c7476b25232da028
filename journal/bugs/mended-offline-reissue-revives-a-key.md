# A reissue without `--office`, repeated with it, can put a voided key in force

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** After a theft of the delegate's key, a new key reissues without `--office`. The office refuses that, and the reissue is repeated with
`--office`. In each case a seized key, or the thief's, then read Goma's mail.

| between the two, or in the repeat | cause | test, in `tests/bugs/rotations` |
| --- | --- | --- |
| The new key renames an office whose seized key the thief had brought back. | A rename makes the whole entry count as the signer's own work, which overrides the voiding. Our fix for `repeat_drops_rename` brought this back: it had passed since [the fix before](rotations-2-thief-brings-back-a-seized-key.md). | `renamed_seized_key_returns` |
| The first reissue is typed twice. | `places_signed_first` takes only the first signing for a copy. | `twice_refused_revives_thief` |
| The repeat leaves out `--as-in`. | `is_copy` holds also for a first signing with `--as-in`, so the new key's own voiding gives way. | `plain_repeat_revives_disowned` |

**Fix.** For the first, a repeat keeps only the name of an office that the signer has renamed, and judges its key as any other's. None was tried for the other two.
An entry does not say whether it was copied or decided, and each guess at that from its version has had a hole.

**Test.** The first failed before. The other two are expected to fail. Each passes with `--control`.

**Cost.** None.
