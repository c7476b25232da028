# A claim's repeat took other mail, and left the first one's to wait out its lease

**Found by.** Two independent testers (models), on real processes.

**How it showed.** A claim's answer was lost, and its first repeat timed out on a slow log. The second repeat got another queue, and nobody had the first until its lease lapsed. The same followed where another worker's claim had picked that queue, and had yet to lose it.

**Cause.** The other request still had that queue reserved, so the repeat found nothing under its key, and went on to fresh mail. [An earlier fix](lead-repeat-of-a-claim-is-not-woken.md) helped only where there was none.

**Fix.** A claim waits while its member is still granting or undoing another under the same key, or while a queue that its key holds is reserved.

**Test.** `tests/bugs/claims/claim_repeat_takes_other_mail.py` and `tests/bugs/claims/repeated_claim_misses_its_lease.py` failed on the code before.

**Cost.** Such a repeat can take longer than its `wait_s`: as long as the other request's commit and its undoing.

**Not covered.** A repeat at another member cannot see a first try that is not yet in the log. If that try's connection is still open, both are granted, and only a further repeat gets the first one's mail.
`tests/bugs/claims/claim_repeat_passes_its_first_try.py` is expected to fail at times.
