# A copy of `data` from just after a repair passed for current

Found by an independent tester (a model), and fixed.

Put back later, it accepted mail with no link, which then failed as `superseded`.

**Cause.** A repair cleared the record of which file the store lives in, and no record meant no copy.

**Fix.** It records the new file.

**Test.** `damage/copy_after_repair_passes_for_current.py`
