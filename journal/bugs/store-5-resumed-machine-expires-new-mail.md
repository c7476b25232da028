# New mail expired at once after a virtual machine was resumed

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office's clocks stood still for eight days. Mail that it accepted on waking failed as `deadline` within seconds.

**Cause.** The deadline was fixed by the last offset to network time, which counted as fresh for the whole incarnation. The clock then stepped past
it.

**Fix.** When network time steps forward, `StepClock` moves the deadlines of all mail that was not surely dated rightly. Mail is dated rightly once
the office has stayed in touch with its relays for a minute after accepting it, and has seen no step.

**Test.** `tests/bugs/clocks/resumed_machine_expires_new_mail.py`, and the simulator's
`deadlines::a_step_in_network_time_expires_old_mail_and_none_that_was_dated_by_the_time_before`.

**Cost.** Mail that was accepted in the two minutes before the suspend, or while the office was cut off before it, gains the length of the suspend. A
deadline can so be late, and never early.
