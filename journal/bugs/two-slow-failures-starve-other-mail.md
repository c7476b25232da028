# Two messages on which a command times out keep all other senders' mail from it for ever

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Later mail of its sender and channel waits, and other mail moves." (docs/applications.md)

**Trigger.** An ordinary fault. The endpoint hangs on two messages, from two offices, and the command gives up after 61 s. The recipes allow 300 s.

**How it shows.** The command ran for A, B, A, B, and never for the sound message of C. 3 of 3 runs, each ended after 184 s. The pause is 60 s at most, so the other one is always due again.
  With one such message, C's ran second. By the same count, many senders whose mail fails quickly do it too.

**Cause.** A claim takes the free queue with the oldest head (`Queues::ready` in crates/api/src/inbox/claim/queues.rs), and a message that has failed stays the oldest. `pause_after` in src/mail/worker.rs stops at 60 s.

**Fix.** A queue that comes out of a delay takes its place behind all the mail that is waiting by then, and behind queues whose delays ended sooner (`Place` in `claim/queues.rs`). That is in the office, so it holds for any worker.

**Cost.** A retry waits for the backlog that there was when its delay ended.

**Test.** `two_slow_failures_starve_other_mail.py`

**Also tested by** `queues_that_fail_slowly_each_have_their_turn`.
