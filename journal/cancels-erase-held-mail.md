# A cancel erases held mail

**The problem.** A tombstone was sealed for the recipient, so the mailbox kept what it withdrew. A cancelled file crossed the recipient's link, and a mailbox that could not store the tombstone delivered the message.

| how the sender names a parcel | verdict |
| --- | --- |
| By queue and position, in the clear | The mailbox would learn the channels. |
| By the parcel's id on the first leg | The sender would have to store every copy's id, and a restored one has lost them. |
| **By a keyed hash of queue and position** | Chosen. The sender stores nothing, and one label names every copy. |

The mailbox finds labels in an index in memory. A scan of the sender's rows needs none, but would let each small tombstone cost 100,000 reads. Labels are hashed again with the address, so nobody can name another's mail.
They are in the command, since members' logs have no content.

**What erasing broke.** The next parcel names the erased one as its predecessor. A recipient that restarted after the tombstone used to pass that position when the parcel came. Now a run that is written off at the cursor counts as passed.
That is safe only once the queue has passed something, since an earlier queue's mail may still be missing. So the sender asks the mailbox to keep the copies in that one case: the first messages of a queue, with mail before and copies behind them.
The mailbox erases them all the same if they are on their way already, or if it refuses the tombstone. The cancel then wins, and later mail may need one more shift.

The simulator's `cancels` tests go through each place of the cancel and of either office's restart. One case failed three versions of the fix, and we blamed in turn a wait for the recipient's greeting, the copies that were kept, and the
sender's not knowing that a copy had left. A trace then showed the test to be wrong: it slowed a link that was declared fast, so every share of the copy was queued on it before the cancel. No cancel can stop that.

**A wrong step.** We first added the labels to `Handling::Forward`. The tail of a 0.6 member's log is read with today's commands, so that would have stopped such a mailbox for good. The old variant keeps its place.

**Cost.** 8 bytes in each parcel, and about 40 of the mailbox's memory. A tombstone covers at most 255 positions. The mailbox learns which parcels are cancelled, and which are copies of one message.
If it erases a message and cannot store the tombstone, the later mail of that channel [is sealed again](bugs/refused-tombstone-strands-held-mail.md).
