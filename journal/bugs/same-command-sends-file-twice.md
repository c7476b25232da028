# The same `send` of a large file delivers it a second time after a day

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** If "`--wait` ends without a delivery, run the same command again". If the earlier try "is under way or has arrived", that "gives the same id" (docs/cli.md, which names no time limit).

**Trigger.** Plain use. `send --wait --timeout` exits 5, the recipient collects the file later, and the command is run again 26 hours after that, as after a weekend.

**How it shows.** A new id, exit 0, and a second copy with `redelivered: false`. The history still lists the first as `collected`. 3 of 3 runs. After 20 hours it gives the same id.

**Cause.** `hand_over` in src/mail/send/large.rs. The note holds only the key. Once the key has lapsed, `sent_under` gives nothing, which is taken for "was not accepted".

**Fix.** At the acceptance, the note gains the message's id and a keyed digest of the bytes. Once the key has lapsed, `send` looks that id up. If the history has forgotten it, or the note has no id and is over a day old, `send` stops and says to ask the recipient.

**Cost.** A `send` that was cut off before its acceptance, and is repeated over a day later, needs `--key`.

**Test.** `same_command_sends_file_twice.py`
