# A miscounted sleep misdates received mail

**Found by.** An independent tester (a model), in a record of clients' requests under wrong clocks.

**How it shows.** The hardware clock adds nine days to a short sleep. Mail that came meanwhile has a `received_at` nine days ahead, for good. It needs a line on which the relays' answers take longer than storing the mail, or a busy machine.

**Cause.** Until the relays have told the time, `Header::date` takes the machine's word for the length of a sleep.

**Fix.** After a sleep, incoming mail [waits for the relays' time](../two-clocks.md).

**Test.** `clocks/miscounted_sleep_misdates_received_mail.py`.
