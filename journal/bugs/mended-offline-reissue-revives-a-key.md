# A reissue without `--office`, repeated with it, can put a voided key in force

**Status:** open. The three cases were found too late to fix and test.

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** After a theft of the delegate's key, a new key reissues without `--office`. The office refuses that, and the reissue is repeated with
`--office`. In each case a seized key, or the thief's, then read Goma's mail.

| between the two, or in the repeat | cause | test, in `tests/bugs/rotations` |
| --- | --- | --- |
| The new key renames an office whose seized key the thief had brought back. | A rename makes the whole entry count as the signer's own work, which overrides the voiding. Our fix for `repeat_drops_rename` brought this back: it had passed since [the fix before](rotations-2-thief-brings-back-a-seized-key.md). | `renamed_seized_key_returns` |
| The first reissue is typed twice. | `places_signed_first` takes only the first signing for a copy. | `twice_refused_revives_thief` |
| The repeat leaves out `--as-in`. | `is_copy` holds also for a first signing with `--as-in`, so the new key's own voiding gives way. | `plain_repeat_revives_disowned` |

**Fix.** None. For the first, the tester proposes to keep only the name where the signer's key for the office is the trusted one, and to leave `revoked` to `stays_void`.

**Test.** All three are expected to fail. Each passes with `--control`.
