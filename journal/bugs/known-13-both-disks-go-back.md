# Mail was shown again with no mark after both disks went back

**Found by.** The project's own documents. A script repeated it on real processes.

**How it showed.** A message was collected. Snapshots rolled back its sender and its recipient, and it was shown again with no `redelivered`.

**Cause.** A sender marks what it remembers having keyed. Its old disk remembered nothing.

**Fix.** A sender that knows that it has gone back, by a restore or [from its relays](known-14-mailbox-replays-after-rollback.md), marks all its older
mail if the recipient's store is not the one that it remembers.

**Test.** `tests/bugs/rollbacks/both_disks_go_back.py`.

**Cost.** Such mail is marked even if it had never left, and so is what a new store accepted before its epoch and a restart.
 The simulator's checker allows that mark.

**Snapshots of running offices.** Those looked like two crashes. The recipient now [hears of it from its relays](known-14-mailbox-replays-after-rollback.md#a-snapshot-of-the-very-last-run), and names a new store.
The sender need not hear: it takes any crash of its own since it accepted a message for a possible rollback. `tests/bugs/rollbacks/live_snapshots_go_unnoticed.py` shows it.
That also marks queued mail when its sender has only crashed, and its recipient has had another store since they last met. Marking after any two crashes, as an independent reader (a model) proposed,
would have marked most mail of offices whose shifts end in power cuts.

**What is left.** The message is still shown again, marked, and perhaps after later mail. Compare two histories: in one it was
delivered and both disks then went back, and in the other both offices were simply off. Every disk, and all that relays hold of the message, is the
same in both. An office that holds the message back in the first loses it in the second. The relays' count says that some delivery was undone, and not which, nor whether it had been collected.
Holding back uncollected mail would lose it. The mark is missing only if the recipient's rollback goes unnoticed.

**A sender's rollback can go unnoticed too.** The promises said for a while that only the recipient's could cost the mark. But a snapshot of a sender that had stopped cleanly looks like
neither a crash nor a rollback once its relays have restarted. `tests/bugs/rollbacks/relays_forget_a_senders_rollback.py` showed that. Relays now [keep the starts on disk](known-14-mailbox-replays-after-rollback.md#relays-that-restart).
