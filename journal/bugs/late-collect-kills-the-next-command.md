# A late collect has the next command killed halfway, for good

**Fixed.** Found by an independent tester (a model).

**How it shows.** Two `recv --exec` at two members save each message under its id. The first one's member is down as its command ends, so the second gets the message. The member returns, and the first one's collect lands. The second command is killed halfway and never run again. The message reads `collected`, and its file is cut short.

**Promise.** A `recv` that loses its lease "kills its command, and the message is tried again" (`docs/applications.md`).

**Cause.** `extend` also gives 409 for a claim whose mail has been collected. Since [that fix](two-commands-hold-one-message.md), `src/mail/worker.rs` kills on any 409.

**Fix.** If the 409 comes while the lease still had time, and the message has left the inbox, the command may finish. A `recv` that was paused beyond its lease still kills.

**Cost, and what is left.** The channel's next message can begin while that command finishes, as in 0.6. That takes a collect with no claim: `recv` now [names its own](late-collect-hides-a-stopped-command.md), so the test makes such a collect itself.

**Test.** `receiving/late_collect_kills_the_next_command.py`
