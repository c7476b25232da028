# A restored sender reads old rejections as `collected`

**Found by.** An independent tester (a model).

**How it shows.** A recipient rejects every other one of 9,000 messages, and the sender hears of it. The sender then goes back to a disk from before, and asks again: 2,303 of the 4,500 read `collected`.
With 300 rejections all read `rejected`, most of them with no words.

**Cause.** The recipient keeps 2,048 runs of the rejections that a queue's sender has heard. An ack calls whatever was delivered, and is in no other list, collected.

**Fix.** The cursor keeps the position below which it has dropped runs, and an ack gives it. The sender settles what is called collected below it as `delivered`, `unconfirmed`.
Keeping all runs would let a cursor, which each delivery rewrites, grow for ever.

I guessed at a second way, since delivered mail whose whole cursor is forgotten is taken for collected, and built a bit in the watermark against it. But its script passed on the old code:
a sender that has gone back doubts all its mail, and reads `unconfirmed`. So the bit went.

**Tests.** `files/restored_sender_reads_rejected_as_collected.py` and `files/forgotten_channel_reads_rejected_as_collected.py`.
