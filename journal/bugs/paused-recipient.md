# A paused recipient dated mail early

Found by an independent tester (a model). `paused_recipient_dates_mail_early`, `paused_recipient_catches_up` and the simulator's `dates` test the fix.

An office was paused with its clocks for three days. Mail that it stored just after that had a `received_at` three days early, with no mark, and `sent_at` was cut back to it.

**Cause.** The store dates mail by its last offset to network time. That is the median of the relays' readings, which steps only when half of them are new, and mail came sooner.

| option | outcome |
| --- | --- |
| Ask the relays before every delivery | Not built. Every message would wait a round trip. |
| Date mail no earlier than its sender did | Not built. A stolen sender would choose the date. |
| When the time steps, mark the mail that was stored since the last round | Not built. It needs a new stored field, and a waiting reader has seen the date by then. |
| Set the clock by the seventh highest reading | Not built. One operator's wrong clocks could expire mail. |
| Hold mail and ask the relays, if it is dated ahead or seven relays' pongs are | Built first (1e2f1634). The tester's script still failed 20 times of 20: its sender is stale too, and its links live on, so there is no pong. |
| Also put the time in every delivery | Not built. It needs no state, but adds about 6 bytes to every share. |
| Also have a relay say the time ahead of a delivery, if it has not on that link for 30 s | Chosen. It is 13 bytes, at most twice a minute on a link that carries mail, and nothing on an idle one. |

**One relay's word raises the alarm.** With key sent ahead, few shares complete a message, so waiting for seven relays would be too late. The alarm only has the office ask: the median alone sets its time.
A relay that stays ahead raises no second alarm, and its highest reading stands for half an hour. So each jammer can hold up mail once in that time, for a round of pings that begins within 2 s.
A sender's date still counts as a sign, for its own mail only, in case jammers alone carried that.

**What went wrong.**

- The first version took 16 bytes in each conversation, which broke the limit of `a_quiet_conversation_takes_little_memory`. The state is now boxed.
- The guess that the script's mail is dated ahead was wrong. Taking its three seconds of not running for a sign would have passed it and cured nothing, since a pause that stops all clocks leaves no gap.
- The first version let mail go after 20 s with the old date, if half of the relays were out of reach. Now their readings are dropped then, as a restart would drop them.
- It also took any seven agreeing answers for a false alarm, which one operator's slow clocks could give. They must now be most of the answers.
- The time was first queued with the frame that it went before. On a full link it would have aged there, or been shed, so it is now read as the queue is fed.
- The relays were first asked only once mail waited. A jammer's old alarm then cost the next mail a round trip, 10 s on a thin link that was flooded. They are now asked at the alarm:
  of 1,000 seeds of isolation, 3 pass their bound in place of 5, and none of those holds mail. Before any of this it was 2.
  Mail that meets a fresh alarm still waits one round trip, however long. In seed 134 that is 313 s, behind a queue of 270 s.

**What is left** is in the fault model (`mail_that_waited_out_a_pause`, which shows it in 6 runs of 10). Mail that left the relays before the pause was a minute old can wait it out in a buffer, and is dated as of the pause's start.
Every byte and every clock reading is then the same as with no pause. Even a round trip before each delivery leaves this case, since its answers can wait in the same buffer.
