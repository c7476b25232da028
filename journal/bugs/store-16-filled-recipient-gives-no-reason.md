# An idle recipient whose disk had been filled seemed unreachable

**Found by.** An independent tester (a model).

**How it showed.** Its sender read `recipient_unreachable` for 44 of 45 s, though it was online.

**Cause.** The store measures the disk only when it wakes. The office took a message on an old figure, its write had no room, and every
answer to the sender waited for that write.

**Fix.** The office's own thread measures too when it wakes, at most every 10 ms, and believes a figure that has halved. The store then
reports afresh.

**Test.** `tests/bugs/store/filled_recipient_gives_no_reason.py`.

**Cost.** Up to 200 system calls a second at a busy office.

**What we got wrong, and what is left.** Measuring on a timer, or waking the store, both lose the race with the first message. If the disk
fills in the milliseconds between a delivery and its write, that sender still reads `recipient_unreachable` until there is room. `doctor`
at the recipient names the cause.

A quota does the same every time, since the disk shows room until the write. `tests/bugs/store/refused_write_gives_no_reason.py` is expected to fail. The recipient has moved its cursor in memory, so each
answer would be a receipt for mail that is not stored, and must wait. A fix needs the store to refuse a delivery and the conversation to go back, with all that it has issued since. That was not built.
