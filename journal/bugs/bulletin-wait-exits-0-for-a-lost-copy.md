# A bulletin's `send --wait` exits 0 though one copy reads `lost_by_recipient`

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `--wait` "Exits 4 on failure, or if it reads `lost_by_recipient`." (docs/cli.md)

**Trigger.** Exotic. A recipient loses its disk after the sender's spare has gone, while the bulletin waits for another office.

**How it shows.** Exit code 0, and nothing on standard error. 4 of 4 runs.

**Cause.** `wait` in src/mail/send/bulletin.rs looks only at `counts`, where such a copy is `delivered`.

**Fix.** The wait judges each recipient's copy, by the function that judges a single message.

**Test.** `bulletin_wait_exits_0_for_a_lost_copy.py`
