# The deadline of mail that was accepted with no link leaves out time switched off

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** An office starts with no link, accepts mail, and is stopped until after the deadline. The mail then leaves.

**Cause.** Only the machine's own clock saw that time pass. The tester's fix is to believe it if it proves right later. But a machine with no
clock battery starts at the time of its last shutdown, and is set right once it has a link. After a week off, and a restart a minute after the send,
it shows exactly what a right clock shows after a week's stop. Believing it would fail new mail at once, against the promise that a wrong clock
expires nothing.

**Fix.** A send whose deadline is shorter than the default is refused, with 503 `busy`, until the office has heard the time in this start. An independent reader (a model) proposed it.

**Test.** `tests/bugs/mailboxes/deadline_ignores_time_off.py`.

**Cost.** An office that has started with no link takes only mail with a deadline of 7 days or more. The refusal says so, and the client keeps its message.

**Rejected.** The boot's id and clock give the true age within one boot. An office that is switched off has another boot, so that would pass the script and help nobody.

**What is left.** A deadline of 7 days or more still leaves out time switched off, if the office had no link at any time in the start that accepted it. It is late, and never early.
Every message has a deadline, so refusing those too would keep an office with no link from accepting any mail, which is what its outbox is for.
`tests/bugs/clocks/long_deadline_ignores_time_off.py` is expected to fail. Cancel such mail before the office has its link.

**A further reader (a model), on that argument.** Stands. Across a power-off, the office knows only the last time that it heard before the send, and
the first after. The send may lie anywhere between. Failing it can expire fresh mail (P26), refusing it breaks R24, and holding it for a person breaks
R21. One remark goes too far: the boot's clock would help somebody. An office that is restarted during an outage, on a machine that stays on, heard
the time earlier in that boot. It could date its new mail exactly, and take short deadlines too. That narrows the case, and does not end it.
