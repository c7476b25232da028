# A late collect has the next command killed halfway, for good

**Open.** Found by an independent tester (a model).

**How it shows.** Two `recv --exec` at two members save each message under its id. The first one's member is down as its command ends, so the second gets the message. The member returns, and the first one's collect lands. The second command is killed halfway and never run again. The message reads `collected`, and its file is cut short.

**Promise.** A `recv` that loses its lease "kills its command, and the message is tried again" (`docs/applications.md`).

**Cause.** `extend` also gives 409 for a claim whose mail has been collected. Since [that fix](two-commands-hold-one-message.md), `src/mail/worker.rs` kills on any 409.

**Fix to try.** Let the command finish if its message has left the inbox. And collect only under a lease that still runs, since the second command can also die by itself.

**Test.** `receiving/late_collect_kills_the_next_command.py`
