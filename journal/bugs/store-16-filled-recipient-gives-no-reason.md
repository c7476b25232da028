# An idle recipient whose disk had been filled seemed unreachable

**Found by.** An independent tester (a model).

**How it showed.** Its sender read `recipient_unreachable` for 44 of 45 s, though it was online.

**Cause.** The store measures the disk only when it wakes. The office took a message on an old figure, its write had no room, and every
answer to the sender waited for that write.

**Fix.** The office's own thread measures too when it wakes, at most every 10 ms, and believes a figure that has halved. The store then
reports afresh.

**Test.** `tests/bugs/room/filled_recipient_gives_no_reason.py`.

**Cost.** Up to 200 system calls a second at a busy office.

**What we got wrong.** Measuring on a timer, or waking the store, both lose the race with the first message.

## When the disk shows room and refuses the write

**How it showed.** Under a quota, or if the disk filled between a delivery and its write, the sender still read `recipient_unreachable`.

**Cause.** The recipient has moved its cursor in memory, so each true answer would be a receipt for mail that is not stored, and must wait.

**Fix.** While a plain office's write lacks room, its store reports none for the inbox. A sender that asks meanwhile gets an ack that says only that, and names no queue. We had thought that the conversation would
have to go back. It need not, since a receipt may list nothing.

**Test.** `tests/bugs/room/refused_write_gives_no_reason.py`, which failed before. It also checks that the mail then arrives once.

**Cost.** The answer that waited is outdated when it leaves, so the sender learns of the delivery only at its next ask. Members are unchanged: the others go on without one that cannot write.

**Still open.** An independent tester (a model) found that the sender still reads `recipient_unreachable` if the disk refuses syncs too, and one has failed before the delivery. By reading, the store is then in doubt,
which does not count as a lack of room. No fix was tried. `tests/bugs/power/refused_sync_gives_no_reason.py` is expected to fail.
