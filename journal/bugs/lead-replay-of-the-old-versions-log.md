# Members replay the last entries of 0.4 by the rules of 0.5

**Found by.** An independent tester (a model). Not fixed: we found no answer that it makes untrue.

**How it showed.** A member that was stopped before the others replayed the cancel of held mail for a revoked office. Its database differed, and it copied it afresh. The tester feared that a majority could so outvote what clients were told.

**What we found.** A majority has applied whatever was confirmed, so that takes a power cut at most members, whose next start is the upgrade. They then replay up to half a second. Sends and cancels of 0.4 have commands of their own in the log, which keep 0.4's
rules, so no id shifts. A member that replayed sends, deliveries, collects and cancels of 0.4 was not outvoted, in three runs. What does differ is how mail fails. Held mail for a revoked office goes back from `failed` with `maybe_delivered` to `overdue`, and a skipped message may
get the reason `deadline` for `superseded`.

**Weighed.** Members of 0.3 refuse an upgrade with entries unapplied. Doing so here would stop every upgrade after a kill, and the way out of that refusal can itself lose mail.
