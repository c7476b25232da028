# Spares that nobody could collect filled the outbox for good

**Found by.** An independent tester (a model), by reading. Two scripts confirmed it on real processes.

**How it showed.** The delivered pieces of a file that was cancelled, or whose `send` was cut off, stayed in the outbox, and so did uncollected mail for an office that was revoked. The refusal of
new mail says "cancel some", and each cancel gave 409 and freed nothing. Only `spares_give_way` and a restart helped, at the cost of every other spare.

**Cause.** [Our own fix](known-4-spares-give-way.md) keeps a spare until it is collected, and these never are.

**Fix.** A cancel erases the spares for a revoked office, and the delivered pieces of a file that it stops. Their rows stay, so a later loss is still reported. The first version took too many:
[those of a whole file](copies-2-late-cancel-erases-a-spare.md), which also says what is left, and [those of one that was sent again](copies-3-file-sent-again-has-no-spares.md).

**Test.** `tests/bugs/files/stopped_file_keeps_the_outbox.py` and `spares_for_a_revoked_office_stay.py`, both seen to fail on the code before.

**Cost.** If a successor wants such mail after all, it reads `lost_by_recipient`.

**Not taken.** Letting them expire. A successor may come at any time, and the same `send` may finish a file that failed halfway, so the office cannot know that a spare is useless until a client says so.
Erasing the spare at every late cancel would lose mail that a client had been told was delivered.
