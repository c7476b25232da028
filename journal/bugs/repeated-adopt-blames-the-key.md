# `key adopt`, run again after a kill, called the right key wrong

Found by an independent tester (a model), and fixed.

After a kill at 13 of its 18 syncs it finished the adoption, and then said that the data was another office's.

**Cause.** It tried only the recovery key on the store that it had just finished.

**Fix.** A store that the office's own key opens, and that has yet to claim its epoch, counts as adopted.

**Test.** `backups/repeated_adopt_blames_the_key.py`
