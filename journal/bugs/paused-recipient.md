# A paused recipient dates mail early

Found by an independent tester (a model). Narrowed: `marks/paused_recipient_dates_mail_early` still fails, for the reason at the end. `marks/paused_recipient_catches_up` and the simulator's `dates` test what is fixed.

An office was paused with its clocks for three days. Mail that it stored just after that had a `received_at` three days early, with no mark, and `sent_at` was cut back to it.

**Cause.** The store dates mail by its last offset to network time. That is the median of the relays' readings, which steps only when half of them are new, and mail came sooner.

| option | cost |
| --- | --- |
| Ask the relays before every delivery | Every message is slower. |
| Date mail no earlier than its sender did | A stolen sender chooses the date. |
| When the time steps, mark the mail that was stored since the last round | A new field, and a reader may have seen the date by then. |
| Set the clock by the seventh highest reading, or by 13 new ones | One operator's wrong clocks could expire mail. |
| On a sign of a pause, hold mail until the median is borne out (chosen) | About 150 lines, and 8 bytes a conversation. No change of format, and no ping without a sign. |

None but the last was built.

**The two signs.** On links that outlived the pause, the only one is a date over a minute ahead. That holds up its sender's mail alone, once for all that is no further ahead. A parcel carries its mailbox's date, which serves alike.
But mail from the pause's first minute agrees with the stale time. It comes by new links, each of which begins with a pong, so the second sign is seven relays far ahead of the median. Six jammers cannot give it.

**What a stolen sender gains.** Eight pings every 2 s, if the relays answer within half a second, and a wait for its own mail.

**What went wrong.** The first version took 16 bytes in each conversation, which broke the limit of `a_quiet_conversation_takes_little_memory`. The state is now boxed. The test of new links first passed without the fix, as does a stop of 70 s, because the median won the race. It now keeps 32 of 72 relays away for 10 s.

**What is left**, by reading. `received_at` can still be early, with no mark:

- By up to a minute, after a pause that short.
- By the pause, for mail that is dated before the end of its first minute and comes by the old links. Relays close silent links, so such mail had left them by then.
- By the pause, if half of the relays that were heard in the hour before it stay out of reach for 20 s. Mail then goes on.

**The first script is the second of those cases**, and failed 20 times of 20 with this change. The guess that its mail is dated ahead was wrong. Its three days take three seconds, so no link closes,
and the sender has not heard of them either: it dates the mail three days early too, and neither date is marked. The recipient sees only that it did not run for three seconds.
Taking that for a sign would pass the script and cure nothing, since a pause that stops all clocks leaves no such gap. A cure needs the time in the relays' frames, or a round trip before every delivery.
