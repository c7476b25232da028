# A late collect takes a message whose second command was stopped halfway

Found by an independent tester (a model). 0.6.0 has it too.

**How it shows.** Two `recv --exec` at two members save each message under its id. The first one's member is down as its command ends. The second gets the message, and is restarted halfway. The member returns, and the first one's collect lands. The message reads `collected`, and its file stays cut short.

**Promise.** A message whose command does not exit 0 "is tried again for ever" (`docs/applications.md`).

**Cause.** A collect names no claim, and `Reader::collect` in `src/mail/recv.rs` repeats it for as long as the member is away.

**Fix.** A collect can name its claim, as that of `recv --exec` does. It then does nothing if a later claim has had the message.

**Test.** `receiving/late_collect_hides_a_stopped_command.py`
