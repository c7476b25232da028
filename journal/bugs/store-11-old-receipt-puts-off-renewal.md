# An old receipt put off the renewal of held mail

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A receipt that came 15 days late made the sender renew on day 35, after the mailbox had erased the mail.

**Cause.** Any receipt with news restarted the clock, on the guess that what was still held had been left since.

**Fix.** A receipt no longer touches it. The clock starts when mail is deposited and none is held.

**Test.** The simulator's `held_mail::an_old_receipt_does_not_put_off_the_renewal_of_held_mail`.

**Cost.** A pair that always has some mail held seals what is held once more every 20 days.
