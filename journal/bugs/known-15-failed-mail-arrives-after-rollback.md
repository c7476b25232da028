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

**The fix that a reader saw, and why it is worse.** An independent reader (a model) would let a cancel read `overdue` until the recipient or a quorum of relays holds it.

- Relays cannot hold it. A backup may be restored months later, and at 5% of relays leaving each hour hardly one of a quorum is left after three days. They keep no disks, and a cancel with no link reaches none.
- Waiting for the recipient takes one line, since mail of an earlier start already does. But a deadline is undone by a rollback no less than a cancel, and an overdue message keeps its room in the outbox.
  So mail for an office that is away could not be reported failed for 90 days, and a cancel could not free a full outbox or disk, which is the documented way out of 507.
  That weakens "delivered or reported failed" for every office in plain use, to keep `failed` final for one whose disk has lost the record of it.

**A further reader (a model), on that argument.** Does not stand. It rests on "a deadline is undone by a rollback no less than a cancel". That is
false for a deadline in network time. It is stored with the message, and the restored office expires the message again before it sends anything. Nor
must an overdue message keep its room, if it was never keyed or sealed. Fix: a cancel of such mail erases the body and frees its quota at once, and
reads `overdue`. It reads `failed` on the recipient's word, or once its deadline has passed in network time. A rollback of the sender undoes neither.
The cost: a cancel for an absent office exits 5, and stays `overdue` until the deadline, 7 days by default. A small row stays that long, and needs a
limit. P25 and P83 already allow this answer, and a cancel still frees a full outbox. Mail that was accepted before the office had heard the time
needs the recipient's word, as mail of an earlier start does.
