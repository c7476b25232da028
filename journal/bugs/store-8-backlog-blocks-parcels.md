# One office's uncollected backlog stopped other offices' mail through a mailbox

**Found by.** An independent tester (a model), on real processes.

**How it showed.** While a recipient left its mailbox's own mail uncollected, held mail from others stopped too. So did deposits, while a mailbox left
a sender's mail uncollected.

**Cause.** `full_from` stopped a whole priority of a conversation, parcels included.

**Fix.** It now binds only the sender's own mail, and parcels wait by stream. The recipient no longer withholds grants by priority, since it cannot
tell what a transfer carries before it has it.

**Test.** The simulator's `room::uncollected_mail_to_or_from_a_mailbox_stops_no_parcels`, in both forms.

**Cost.** A full recipient grants until its sender has heard that it is full.
