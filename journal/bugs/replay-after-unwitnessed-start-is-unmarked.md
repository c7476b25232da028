# A lying mailbox's replay is not marked after a rollback that no relay remembers

**Fixed.** Found by the developers (models), by reading, when they added [unwitnessed starts](../unwitnessed.md). The simulator then showed it.

**Cause.** Mail was marked only when both ends of a leg were in doubt, so the mark rested on the mailbox's word.

**Built, and undone.** The recipient marked sealed mail from before any unwitnessed start of its own. `mail_that_a_mailbox_takes_after_its_recipients_power_cut_is_not_marked` then failed, since such a start is unwitnessed too.
The wrong guess was that the recipient sees the same in both cases. After a power cut the relays still name its last start.

**Fix.** If too few relays name one of its starts, with no more deliveries than its store has, the office stores the time. All that was sealed until then is marked, also after further starts. Headers now say when they were sealed.

**Cost.** An office that was off until the relays had changed, which takes about three days, gets the mail that was held meanwhile marked. It sees just what one does that ran on the first day and was rolled back.
The simulator's checker now allows that mark.

**What is left.** Relays hear of deliveries at most every 30 s. A rollback to the middle of a run, which then crashed or lost its link before any later delivery was told, still looks like a power cut.

**Test.** `a_replay_after_a_rollback_that_no_relay_remembers_is_marked`.

**An independent tester (a model) read the change to the simulator's checker.** It must allow the new mark, but it allows more than the office sets: any mail that is sealed before the recipient's next start,
and not only until it has heard the time. It also takes the office's word that the relays had forgotten it. Both can hide only a needless mark, and no missing one.
