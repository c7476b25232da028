# A lost page of `records` cost the whole store

Known from earlier work, listed again by an independent tester (a model), and fixed for a plain office.

`repair --lose-mail` refused, though all mail was sound. So it did for received mail that was lost with its index.

**Cause.** Nothing stood in for a lost cursor or start, and nobody could be told of mail with no id.

**Fix.** Stand-ins are made from the mail. See [what a repair gives up](../what-repair-gives-up.md), which also says what stays open at a lone member.

**Test.** `damage/lost_records_cost_no_mail.py`, and `received_mail_that_is_lost_with_its_index_is_reported_and_the_rest_stays`
