# Held mail expires at its mailbox while both offices are away

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** Mail with a deadline of 90 days is held, and neither office comes for 32. The recipient finds nothing. The sender still has the
mail, and hands it over again.

**Test.** `tests/bugs/mailboxes/held_mail_expires_first.py`, and the simulator's `held_lines`.

**Why it stayed open.** Two fixes were tried on paper. Keeping each parcel until its own deadline fails, since a parcel is refused once an earlier one of
its channel, with a shorter deadline, has been erased. Keeping all parcels for the longest deadline fills an absent office's quota with expired mail,
which it must then download, and keeps sealed copies for a thief of its key. A real fix has the mailbox keep a tombstone in place of each expired
parcel, which it cannot make, since it cannot seal in the sender's name. The sender could leave one with each parcel.

**Promise against promise.** On the day that the script's recipient comes, the only copies are the sender's, which is off, and the mailbox's. So every fix, that one too, keeps a parcel past 30 days.
The manual promises that it is erased by then. That bounds what a thief of the recipient's key can read at a mailbox, and how long an absent office fills its quota, and deadlines go up to ten years.
The bug breaks none of the five promises: the sender keeps the mail, hands it over again, and reports its fate.

**What to do.** Have the sender online once in every 20 days, or both offices together once.

**A further reader (a model), on that argument.** Does not stand. The 30 days do not bound what the page says that they bound. A sender that is online
renews its parcels every 20 days until the deadline. So a thief can already find that mail at the mailbox, and it already fills the quota, for the
whole deadline. Fix: keep each parcel for 30 days or until its deadline, whichever is later. Take the page's own way for order: the sender leaves a
tombstone with each parcel, which takes its place when it expires. The cost is a new parcel format, a tombstone for each parcel, and a rough deadline
that the mailbox can see. The quota still bounds the disk. The figure in P122 must be reworded, but that figure is the bug itself, and mail with a
deadline of up to 30 days is erased as now. None of the five promises or the rules is touched.

**That fix, followed through the code.** The reader is right that a fix is possible, but it needs four changes, and each alone does harm.

| change | without it |
| --- | --- |
| The parcel tells its mailbox how long to keep it | The bug. |
| A renewal replaces the older parcels | `renew_held` seals all held mail again every 20 days. Each copy would stay to the deadline, so a year's wait fills the quota 18 times over. |
| A cancel's tombstone lives as long as its parcel | The parcel outlives it, and cancelled mail is delivered. |
| Expired predecessors can be skipped | The recipient refuses the parcel. The store cannot put a tombstone in an expired parcel's place, since members' logs have no content. So it must be a second row from the start, which doubles a mailbox's rows for all mail. |

A smaller way to try: only a parcel with a long deadline asks for more, and its mailbox then keeps all of that sender's earlier parcels and notes too, until that sender's next renewal.
That needs no tombstones, and leaves at most two copies. It keeps some expired mail past 30 days while both offices are away.

**Fix.** A parcel asks to be kept until the last deadline of itself and of all sealed mail before it in its stream, for a year at most. So what expires at the mailbox is always a stream's beginning, and needs no tombstone:
each long-lived header says by when all before it has expired, and what its predecessor is from then on. A tombstone lives as long as what it withdraws. While such copies are held, a sender renews after 244 days and not 20, so there are two at most.

**Cost.** Three bytes in each parcel. The mailbox learns a deadline of over 30 days, to the day. Mail behind a long-lived message of its channel stays as long.
