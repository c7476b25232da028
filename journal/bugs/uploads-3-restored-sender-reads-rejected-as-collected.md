# A restored sender reads old rejections as `collected`

**Found by.** An independent tester (a model).

**How it shows.** A recipient rejects every other one of 9,000 messages, and the sender hears of it. The sender then goes back to a disk from before, and asks again: 2,303 of the 4,500 read `collected`.
With 300 rejections all read `rejected`, most of them with no words.

**Cause.** The recipient keeps 2,048 runs of the rejections that a queue's sender has heard. An ack calls whatever was delivered, and is in no other list, collected.

**Options.** Open. The cursor could keep the position below which it has dropped runs, and the ack could give it, so that the sender says `delivered`, `unconfirmed` there. That is a field in the store and one on the wire.
Keeping all runs would let a cursor grow for ever.

**Test.** `files/restored_sender_reads_rejected_as_collected.py` is expected to fail.
