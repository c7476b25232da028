# A repair failed sound mail that had arrived

**Found by.** An independent tester (a model). Both cases need mail whose sender has yet to hear that it arrived, as is usual with a mailbox.

## At the recipient

**How it showed.** After [its records were lost](lost-records-end-the-store.md), mail in its inbox failed as `superseded`, and the sender was told that its key was stolen.

**Cause.** The cursor that stands in for a lost one had neither passwords nor digests. The sender took the first for a thief's, and the second for no proof. No release makes such cursors.

**Fix.** That cursor gets the digests of the inbox's rows, and a receipt that names no author is judged by those alone. Only a queue's last 2,000 or so messages get one. Earlier ones still fail with `maybe_delivered` (`damage/lost_records_fail_a_long_run_of_arrived_mail.py`, expected to fail).

**Test.** `damage/lost_records_fail_arrived_mail.py`.

## At the sender

**How it showed.** A repair gave up the last of five collected notes. The other four failed with `maybe_delivered`.

**Cause.** [A receipt](../digests.md) has only the digest of a run's last message, and that row was gone. No release has digests.

**Fix.** The repair drops the digests of the mail before a lost row, which then goes by its password. **Cost.** A thief who has the store can make that mail read `delivered`, as [after a restore](thief-with-the-store-forges-delivery.md).

**Test.** `damage/lost_row_fails_earlier_mail.py`.
