# A member that stalled or crashed made its office throw away held mail

**Found by.** An independent tester (a model), on real processes.

**How it showed.** 70 to 265 of 400 held messages never arrived, and the mailbox had erased them.

**Cause.** The member that talks to the mailbox took a parcel for good in the command that showed it to the member that talks to its sender. If that
one was dead or deposed, nobody opened it, and all later ones lacked their predecessor.

**Fix.** Showing and taking are two steps. `PassParcel` shows it. The other member opens it and answers with `TellCarrier`, which follows its
`Deliver` in the log and takes effect only if that did. Only then is the parcel taken. It is shown again after 3 s or a new shard map, which is
harmless since cursors drop repeats. Parcels are shown ahead of their answers, but only those of one sender, whose answers keep their order. Receipts
take the same path.

**Test.** The simulator's `held_mail::a_member_that_dies_or_stalls_while_its_office_fetches_loses_no_held_mail`, and
`tests/bugs/mailboxes/member_drops_held_mail.py`.

**Cost.** Two more commands for each such parcel, and the mailbox hears of it two commits later. The message itself is delivered as soon as before.

**Tried and dropped.** Keeping the parcel as a row, as the tester suggested, needs disk just when the inbox has none, and a limit of its own.
