# A paused sender dates its mail early

Known by reading, and reproduced by an independent tester (a model). Fixed. `clocks/paused_sender_dates_mail_early` and the simulator's `dates` test it.

An office adds its running time to the network time that it last heard. A pause that stops all its clocks leaves no trace, so until its next pongs it dated mail early by the pause, with no `sent_at_is_estimate`.

| option | cost |
| --- | --- |
| Every send waits for a round trip | Every message is slower. |
| When network time jumps, date again what has no key yet | It misses mail that is keyed at once, on links that only look alive. |
| The offer flags the mail from before a step of network time | About 30 lines, and the first plan. It misses mail that leaves under a standing offer before the step is heard, and a sender that restarts first. |
| A date is an estimate unless something proves it (chosen) | About 170 lines. No ping, and no byte for mail under 30 s old. An older queue's offer grows by 11 bytes, or 30 after a pause. |

None but the last was built.

**The two proofs.** A stale date is only ever early, so the true one lies between it and the arrival. Mail that arrives within a minute needs nothing more. For the rest, the stamps that deadlines already use
say how late it can have been. Each start stores up to which date they agreed, and one range in which they did not.

**What else it needed.**

- An inquiry covered only the mail from before it began, so all but the first message of a cut would have been flagged. New mail now begins it again if no relay has answered for 10 s.
- The first offer after a cut leaves before its stamp is on disk, so the office applies the stamp to a copy.
- A recipient may have been paused too. It judges by the seventh highest of its relays' clocks, which is right after seven pongs, where the median needs half of all.
- The flag was in the stored envelope, which a copy that heals damage replaces. It is now in the inbox's row.

**What it costs.** The date is flagged and not corrected, since nobody knows on which side of the pause the mail came. Right dates are flagged too if the mail waits over a minute and: its start ended with no stamp for it;
it came within a stamp of a pause; it lies between two such pauses of one start; or a version before 0.6 accepted it.
