# A piece that was fetched again did not rejoin its letter

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** The page was opened while a piece's labels were damaged. After the healing, the letter still said that the rest was on
its way, and its file could not be saved.

**Cause.** A message without labels is filed as an item of its own, and the index never looked at it again.

**Fix.** The index remembers which messages were damaged when it filed them, and files each anew once it is sound.

**Test.** `tests/bugs/page/healed_letter_stays_split.py`.

**Cost.** One look-up for each such message when the store has changed.
