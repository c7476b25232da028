# Collected mail came again after a twin had delivered the mail of two starts

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A running office was copied and cut off. The copy delivered the mail of the living start, then that of the start before, and wrote in 70
channels. When the office returned, its message was delivered again, unmarked.

**Cause.** [The earlier fix](core-twin-repeats-collected-mail.md) kept the cursors of one other incarnation, the last to deliver. Here that was the older one.

**Fix.** A recipient also keeps those of the incarnations before that, the latest first, as far as they fit into 64 cursors.

**Test.** `tests/bugs/core/twin_with_older_mail_repeats.py`.

**Cost.** Up to 64 more cursors for each sender.

**Tried.** Keeping four incarnations whole. It kept too many where each uses many channels, as `offices_that_never_meet_forget_cursors_and_lose_no_mail` showed.

**What is left.** A recipient cannot tell an incarnation that has crashed from one that lives on elsewhere, and must forget them some time. If the original has
used over 64 channels, or the copy restarts twice and uses about that many each time, the repeat can still happen. The original could
mark all its mail when it hears that a twin has served. That was not tried.
