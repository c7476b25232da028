# A deadline that passed while the sender was off did not stop held mail

**Found by.** It was a documented limit.

**How it showed.** Held mail arrived after its deadline.

**Cause.** Only the sender enforced deadlines.

**Fix.** A parcel's sealed header has the deadline in network time, and the recipient skips the message 5 s past it. Mail that was delivered before
has none. A sender opens no receipt until it has expired what is due, and a skip of mail that is past its deadline fails as `deadline`.

**Test.** The simulator's `held_mail::a_deadline_that_passes_while_the_sender_is_off_stops_held_mail`.

**Cost.** About ten bytes in a parcel. A recipient that has not heard network time delivers the message.

**Tried and dropped.** The deadline alone would have let a sender whose machine was just resumed, and is days behind, seal mail that is late already. So the
header also has the time that was left, which counts from the mailbox's date if that gives a later moment.
