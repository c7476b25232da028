# Receipts that depend on the content

A running digest was [set aside before](passwords.md), since the two ends' would differ after every skip and rollback. Three choices remove that.

| choice | why |
| --- | --- |
| Each message names the digest of the one before it. | The recipient needs no rule for skips or rollbacks. A message that does not fit begins a new run, and each run's last digest covers it all. |
| The sender's store does the check, as it records an arrival. | A sender still keeps only positions in memory, and members decide alike. |
| Each message has a random salt, which lies only with its content. | Acks, rows and members' logs confirm no guess, also after the mail is erased. |

| option | why not |
| --- | --- |
| A sum of digests in each cursor | A restored sender lacks the sum of what has settled. |
| Each message's digest in the cursor, until its sender has heard | A backlog by mailbox would rewrite a growing row for each delivery. |
| The sender hashes when it keys | A restored sender must also check mail that its backup had not keyed. |
| The password as the salt | A later theft of the store would confirm guesses of erased mail. |

Passwords stay, for mail of 0.6 and for the case that [digests cannot decide](bugs/thief-with-the-store-forges-delivery.md).

The first draft checked in one command and recorded in the next. A full disk applies collections ahead of their turn and then again, so the second check would have missed its run's last row.

**Costs.** Each end hashes a body once more. An envelope has 18 more bytes, or 28 in a backlog. A row has 11 more, and a cursor and an ack about 14 for each run. Members store an envelope beside every body.
A quiet conversation reached 6,044 bytes against its limit of 6,000, until empty sets of positions were made smaller. Speed was not measured.

True mail that a thief's follows in one run fails with `maybe_delivered` too. So does mail of a cleanly stopped start that a restore brings back, once its recipient has forgotten the cursor.
