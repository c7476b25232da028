# `overdue` lasted for as long as its recipient was silent

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** Shares have left, and the recipient never answers. The message is neither `delivered` nor `failed`.

**Cause.** Only the recipient's word ended it. The sender hears the same whether the recipient stored the message and lost its link, or lost its link first. So the message
also kept its room in the outbox for good.

**Fix.** A message whose recipient is silent 90 days after its deadline fails, with its reason and `maybe_delivered`, as mail for a revoked office does. By then no mailbox has a copy, and no offer
has listed it for three months, so it cannot arrive later. The sender looks when it finds the recipient unreachable, and about daily after that, but not while it fetches from its own mailbox.

**Test.** `tests/bugs/clocks/overdue_has_no_end.py`, and `overdue_mail_gives_up_on_a_silent_recipient_only_90_days_after_its_deadline`.

**Cost.** If the recipient returns later still, the sender no longer learns the true answer. That includes a sender that was itself off for so long, and finds the recipient off for a night.

**A wrong guess.** That `failed` with `maybe_delivered` only renames `overdue`. It is final, it frees the outbox, and it is one of the two ends that the first promise allows.

**Rejected.** An independent reader (a model) proposed a verdict that is written once at a quorum of relays. Each delivery would wait for that quorum, and relays would need disks
that keep every verdict until its sender asks. At 5% of relays leaving each hour, hardly one of a quorum is left after three days.
