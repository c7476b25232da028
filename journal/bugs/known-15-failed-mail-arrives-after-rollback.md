# Mail that read `failed` arrives after its sender is rolled back

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** A waiting message is cancelled and reads `failed`. A snapshot takes the sender back to before the cancel, and the message is
delivered.

**Test.** `tests/bugs/known/failed_mail_arrives_after_rollback.py` is expected to fail.

**Why it is open.** The cancel was known to one disk, and perhaps made with no link. After the rollback, the office is bit for bit one that lost power
before the cancel, and that one must deliver the message. Even an office that knows that it has gone back cannot tell which of its queued mail was
cancelled. Failing all of it would make a backup of the outbox useless. Having every cancel wait for the recipient's word would leave mail that never
left `overdue` for as long as that office is away.

**What to do.** After a restore, cancel such mail again before the office has its link.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Let a cancel read `overdue`
until the recipient or a quorum of relays holds it.
