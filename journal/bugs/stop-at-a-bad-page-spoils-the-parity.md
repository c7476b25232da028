# An office that stopped at a bad page spoilt its own parity

Found by an independent tester (a model), and fixed.

One bad page of `sent` stopped the office, and `repair --lose-mail` then gave up 10 to 19 messages.

**Cause.** On its way out it copied the log into the database by a path of its own, which did not bring the parity up to date.

**Fix.** That path is deleted, and the page is mended as it is read, so the office does not stop. See [mending while running](../mending-while-running.md).

**Test.** `damage/stop_at_a_bad_page_spoils_the_parity.py`
