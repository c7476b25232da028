# A paused recipient dates mail early

Found by an independent tester (a model), and open (`paused_recipient_dates_mail_early`).

An office is paused with its clocks for three days. Mail that it stores just after that has a `received_at` three days early, and no mark says so. `sent_at` is cut back to it, and is marked as an estimate.
It also showed when the process was stopped for over a minute.

**Cause.** The store dates mail by its last offset to network time, and the mail is stored before that has stepped.

| option, none built | cost |
| --- | --- |
| Hold mail whose date is over a minute ahead until the relays have been asked | A round of pings, which a stolen sender can provoke. |
| When the time steps, mark the mail that was stored since the last round | A new field, and a reader may have seen the date by then. |

Commit 1e2f1634 cures it when the sender knows the time or the links are new, in about 150 lines. The script still fails, since its sender is stale too and its links live on. It is not in the tree, and no independent tester has tried it.
