# After a late collect, an old message is imported over later ones

Found by an independent tester (a model). `3a007453` brought it back, as a cost of [its fix](late-collect-kills-the-next-command.md).

**How it shows.** Two `recv --exec` at two members share a channel. The first one's member is down as its command ends, so the second gets the message. The late collect frees the channel, later mail is imported, and the second command then writes the old data over it. Six workers under random kills and pauses of members showed that in 3 of 3 runs of 200 s, with up to 17 later messages.

**Promise.** While a claim holds mail, "no other claim gets that sender's channel", so order holds (`docs/api.md`).

**Cause.** A collect names no claim, and `src/mail/worker.rs` lets a command finish once its message is collected.

**Fix.** [A collect names its claim](late-collect-hides-a-stopped-command.md).

**Test.** `receiving/late_collect_lets_old_mail_overwrite_new.py`
