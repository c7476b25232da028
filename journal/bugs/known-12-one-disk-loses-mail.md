# Mail that only one disk held is lost with that disk

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** An office of one machine accepts mail and loses its disk. Or a copy accepts mail while it serves, and then stands down.

**Test.** `tests/bugs/rollbacks/lone_disk_loses_mail.py` is expected to fail.

**Why it is open.** An office must accept mail while it has no link, and then no other place can hold it. Nothing that survives knows that it existed,
so nothing can report it either. A twin's mail is not lost: it reads `waiting`, `standing_down`, and leaves when that copy serves again. It cannot
leave meanwhile, since two living incarnations would break the order, and its numbers belong to an incarnation that the other store cannot take over.

**What to do.** Run members. To send a twin's mail, stop the other copy until its outbox is empty, which the
[two](core-twin-repeats-collected-mail.md) [fixes](core-twin-ends-mailbox-mail.md) for twins make safe.

**A reader's way, and why it was not taken.** An independent reader (a model) saw that `accepted` could wait for a second disk, a mailbox or the recipient.
The brief defines `accepted` as stored in the outbox, and lets messages wait there when no safe plan exists. With that change an office could accept nothing
while its link, or a recipient with no mailbox, was away. The mail would then wait in the sending program on the same one disk, and be lost with it all the same. Where a second
disk exists, members already hold `accepted` back for it, and `held` and `delivered` are the words for the other two.

**A further reader (a model), on that argument.** Stands. With no link there is no second place, and R24 says that sends are accepted then. Nothing
that survives knows of the mail, so nothing can report it. A twin's mail is kept and shown as waiting. Sending it beside the other copy's would need
an order between the two that nobody has recorded.
