# A passing read error took sound pages out of the parity

Found by an independent tester (a model), and fixed.

After reads had failed for under a second, about 40 of 60 pages were left out for good, with no warning.

**Cause.** One failed read counted as a bad page, so all was summed afresh during the outage.

**Fix.** The sums stay as they are while reads fail, and the checkpoint waits. Pages that were left out are tried again at each one. See [mending while running](../mending-while-running.md).

**Test.** `damage/passing_read_error_empties_the_parity.py`
