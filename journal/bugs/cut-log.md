# A log that is cut short cost the whole store

Found by an independent tester (a model), and fixed.

With its last 9,000 bytes of commits cut off, `store.db-wal` made a start and `repair --lose-mail` refuse. With zeros in their place, `repair` kept all 13 queued and received messages.

**Cause.** [The log's sums](../log-parity.md) were not used for a file that is shorter than they say.

**Fix.** `repair` gives the log its length again, if it has the header that the sums name. The lost end then costs what bad blocks do. A start still refuses and changes nothing.
A log that has lost its header, or is gone, is still refused if the database lacks its commits. The test is `a_repair_takes_the_lost_end_of_a_cut_log_from_the_sums_or_the_database`.
