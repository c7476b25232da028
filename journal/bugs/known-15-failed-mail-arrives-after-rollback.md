# Mail that read `failed` arrives after its sender is rolled back

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** A waiting message is cancelled and reads `failed`. A snapshot takes the sender back to before the cancel, and the message is
delivered.

**Status.** Fixed, by the last reader's way. The fix is at the end, after the arguments that kept it open.

**Why it was left open.** The cancel was known to one disk, and perhaps made with no link. After the rollback, the office is bit for bit one that lost power
before the cancel, and that one must deliver the message. Even an office that knows that it has gone back cannot tell which of its queued mail was
cancelled. Failing all of it would make a backup of the outbox useless. Having every cancel wait for the recipient's word would leave mail that never
left `overdue` for as long as that office is away.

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

## The fix

**Cause.** `failed` was said on the strength of one disk. Mail of an earlier start already waited for the recipient's word, so the hole was a backup or a snapshot of a
running office, between a message's acceptance and its cancel. Damage at the sender had the same hole: `corrupt` failed at once, and the backup that is then restored has a good copy.

**Fix.** Such mail becomes `Progress::Withheld`, which clients see as `overdue`. Its content is erased and its room is free at once. It fails when the recipient has skipped it, or at its
deadline. `splitmesh cancel` waits 3 s for the word, so with the recipient online it still exits 0. Members' logs of 0.4 keep their old command.

Three things had to follow:

- A cancel after a restart had never freed any room, since overdue mail kept its body. It now does, for mail that has not left.
- `outbox_full` counted rows, and would have stayed true after the cancels.
- The same `send` of a large file took an overdue piece for one under way, and exited 0 for a file that could never be whole. It now sends that piece again, [if it never left](copies-1-overdue-file-is-saved-twice.md). This too could already happen after a restart.

**Test.** `tests/bugs/rollbacks/failed_mail_arrives_after_rollback.py`, seen to fail on the code before. Also `cancelled_mail_that_never_left_is_erased_at_once_and_fails_at_its_deadline` and
`cancelled_mail_fills_no_limit_while_it_is_overdue_even_after_a_restart`, which were not run on the code before.

**Cost.** A cancel for an absent office answers `overdue` and exits 5, until that office is back or the deadline passes. Behind a backlog it lasts until the backlog has moved. Meanwhile the
page reads "Not known yet" and offers no "Send again", the message counts as undelivered, its channel counts toward the 100, and a recipient with a mailbox is sent a tombstone.
No promise changes: the documents of 0.4 give both answers for a cancel, and 0.4 gave this one after every restart. A program that assumed `failed` against its documents must wait for it.

**Smaller fixes that were weighed.**

- Sending no old mail until the relays have spoken changes nothing. The office already waits for that, and learns only that it went back, and not which mail was cancelled.
- Failing all unsent mail after a noticed rollback breaks the promise that a restored outbox goes on, and misses a snapshot of the last run, which looks like a crash.
- Answering `overdue` only if a backup has been taken since the acceptance leaves snapshots as they were.

**The store's model check found a slip beside it.** Recalling a delivered parcel that a mailbox holds moved its bytes to another account with no recount. Only spares are now recalled.

**What is left.** The rollback still undoes the cancel, so mail that read `overdue` can arrive. And mail that was accepted before the office heard the time gets its deadline when it does. A disk
from before then sets a later one, which is [the deadline that ignores time off](mailboxes-4-deadline-ignores-time-off.md).
