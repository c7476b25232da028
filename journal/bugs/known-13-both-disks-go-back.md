# Mail was shown again with no mark after both disks went back

**Found by.** The project's own documents. A script repeated it on real processes.

**How it showed.** A message was collected. Snapshots rolled back its sender and its recipient, and it was shown again with no `redelivered`.

**Cause.** A sender marks what it remembers having keyed. Its old disk remembered nothing.

**Fix.** A sender that knows that it has gone back, by a restore or [from its relays](known-14-mailbox-replays-after-rollback.md), marks all its older
mail if the recipient's store is not the one that it remembers.

**Test.** `tests/bugs/known/both_disks_go_back.py`.

**Cost.** Such mail is marked even if it had never left, and so is what a new store accepted before its epoch and a restart.
 The simulator's checker allows that mark.

**What is left, and why it has no fix.** The message is still shown again, and perhaps after later mail. Compare two histories: in one it was
delivered and both disks then went back, and in the other both offices were simply off. Every disk, and all that relays hold of the message, is the
same in both. An office that holds the message back in the first loses it in the second. And if both snapshots were taken during the very runs that
they undo, the first history is the same as two crashes, so nothing can mark it either.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Mark all older mail after an
unclean start. To stop the repeat too, keep a count of deliveries at a quorum of relays.
