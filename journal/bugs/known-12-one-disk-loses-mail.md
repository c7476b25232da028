# Mail that only one disk held is lost with that disk

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** An office of one machine accepts mail and loses its disk. Or a copy accepts mail while it serves, and then stands down.

**Test.** `tests/bugs/known/lone_disk_loses_mail.py` is expected to fail.

**Why it is open.** An office must accept mail while it has no link, and then no other place can hold it. Nothing that survives knows that it existed,
so nothing can report it either. A twin's mail is not lost: it reads `waiting`, `standing_down`, and leaves when that copy serves again. It cannot
leave meanwhile, since two living incarnations would break the order, and its numbers belong to an incarnation that the other store cannot take over.

**What to do.** Run members. To send a twin's mail, stop the other copy until its outbox is empty, which the
[two](core-twin-repeats-collected-mail.md) [fixes](core-twin-ends-mailbox-mail.md) for twins make safe.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Withhold `accepted` until a
second disk, a mailbox or the recipient has the mail.
