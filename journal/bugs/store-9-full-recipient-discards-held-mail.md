# A recipient that was short of room downloaded its held mail and threw it away

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Of 30 MiB, 10 arrived. The mailbox was empty, and the sender read `held`.

**Cause.** The recipient took a parcel before it knew whether its message had room.

**Fix.** A parcel whose message has no room stays at the mailbox, and the ack names its stream until there is room. So that this holds up nobody else,
a mailbox now gives each sender a stream of its own, for up to 32 senders. Those beyond share one, which is refused as before, and they hear of it.
This is office protocol 4.

**Test.** The simulator's `room::held_mail_without_room_waits_at_the_mailbox_and_holds_up_no_other_senders` and
`held_mail::members_leave_held_mail_at_the_mailbox_until_it_has_room`.

**Cost.** Mail between offices of 0.4 and 0.5 waits until both are upgraded. Parcels of different senders no longer share a train.

**Tried and dropped.** Leaving the parcel in the one common stream would have let one sender's backlog stop all the others. A bounded wait would have
discarded the mail whenever staff collect late.
