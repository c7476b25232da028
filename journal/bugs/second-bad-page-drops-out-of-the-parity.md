# Two bad pages under a running office lost mail

Found by an independent tester (a model), and fixed.

The office wrote one of the two again from its cache, and later gave up 26 queued messages on the other.

**Cause.** It could not take the old copy of the first page out of the sums. So it summed afresh, and left the second out.

**Fix.** It solves for both from the sums in hand first. See [mending while running](../mending-while-running.md).

**Test.** `damage/second_bad_page_drops_out_of_the_parity.py`
