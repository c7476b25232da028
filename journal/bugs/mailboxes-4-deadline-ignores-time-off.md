# The deadline of mail that was accepted with no link leaves out time switched off

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** An office starts with no link, accepts mail, and is stopped until after the deadline. The mail then leaves.

**Test.** `tests/bugs/mailboxes/deadline_ignores_time_off.py` is expected to fail.

**Why it is open.** Only the machine's own clock saw that time pass. The tester's fix is to believe it if it proves right later. But a machine with no
clock battery starts at the time of its last shutdown, and is set right once it has a link. After a week off, and a restart a minute after the send,
it shows exactly what a right clock shows after a week's stop. Believing it would fail new mail at once, against the promise that a wrong clock
expires nothing. So the deadline is late in this case, and never early.

**What to do.** Cancel such mail before the office has its link.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Refuse a send with a deadline
until the network's time is known. Within one boot, the boot's id and clock give the true age.
