# Collected mail read `failed`, `superseded`

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Of 4,500 held messages in as many queues, all collected, over 200 read `failed` and about 100 stayed `delivered`.

**Cause.** At 4,096 cursors the recipient forgot the oldest before their sender had heard of them.

**Fix.** A full table keeps a cursor with news that no ack has told, and one that lies beyond where the last offer cut its stream. If none can go,
held mail is refused and its sender seals it again. A receipt keeps each stream's queues together, since the sender can use none without the earlier
ones. Questions about queues that have yet to come no longer crowd out those with news.

**Test.** The simulator's `forgetting::held_mail_of_more_queues_than_the_table_holds_is_all_reported_collected`, and
`tests/bugs/rollbacks/collected_mail_reads_failed.py`.

**Cost.** Held mail beyond 4,096 queues comes a shift later. What has been told is not stored, so a recipient that restarts with a full table, and
with more held mail to fetch, can still forget an unheard cursor. That mail fails with `maybe_delivered`.

**Tried and dropped.** The first fix counted a sealed receipt as heard, and left further parcels at the mailbox. It passed in the simulator, but on
real processes 178 messages still failed: the sender asked directly while its receipts lay at the mailbox.
