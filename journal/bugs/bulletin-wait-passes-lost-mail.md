# `send --to-all --wait` exits 0, with no word, when an office has lost the bulletin

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `--wait` "exits 4 on failure, or if it reads `lost_by_recipient`", and for a bulletin it "waits for every recipient" (docs/cli.md).

**Trigger.** One bad bit at a recipient while the sender restarts. That office gives the message up with `--discard`, as `recv` advises, while the wait for a third office goes on.

**How it shows.** Exit 0 and an empty standard error, while `status` shows `office-2: delivered (lost_by_recipient)`. 3 of 3 runs.

**Cause.** `wait` in src/mail/send/bulletin.rs looks only at `counts`, where that copy is `delivered`.

**Fix.** See [the same bug](bulletin-wait-exits-0-for-a-lost-copy.md).

**Test.** `bulletin_wait_passes_lost_mail.py`
