# A note that is discarded unread reads `collected` at its sender

Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `--discard ID` "removes one message unread. Its sender sees `rejected`, or `collected` if a `recv` that was cut off may have handed it over" (docs/cli.md).

**Trigger.** Plain use. `recv --out --channel files` is saving a file while a note on the channel `pay` is discarded. No `recv` is cut off, and none could have seen the note.

**How it shows.** `recv` prints "Discarded", and the sender reads `collected`. 2 of 2 runs.

**Cause.** `PipeNotes::may_have_handed_over` in src/mail/recv/doubt.rs. Any `piping-to-files.*` note puts every message in doubt, also a living saver's, and one for another channel.

**Fix.** The saver's note names the messages of its batch, by the keyed hashes that other notes have as names. A note that is empty or cut short still puts all in doubt.

**Test.** `discarded_mail_reads_collected.py`
