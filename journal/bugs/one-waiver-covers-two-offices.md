# One waiver hides another office's rollback

Found by a reader of the tests (a model).

**Cause.** `--allow-unwitnessed` with no name covered every export, and the report did not say whom it had passed. The outside check gave it for every office.

**Fix.** With no name it holds only if one office needs it. The error prints the option for each office, and the report names each that was waived. The outside check names only offices that it has restarted.

**Cost.** A script that waives all offices at once must name them. [An honest crash still needs the waiver](../roster-proofs.md#an-honest-office-needs-the-waiver).

**Test.** `audits/one_waiver_covers_two_offices.py`

**Since 0.8.** See [Answers that claim too much](../answers-that-claim-too-much.md).
