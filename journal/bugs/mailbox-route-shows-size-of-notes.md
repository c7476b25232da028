# By way of a mailbox, relays saw the size of short notes

**Found by.** An independent tester (a model).

**How it showed.** Notes of 2,900 to 3,800 bytes were shared as 4,336 to 5,248.

**Cause.** A parcel was padded only as a whole, and its seal takes 1.4 KB of the 4 KiB.

**Fix.** Envelope and body are padded to 4 KiB before they are sealed, so the mailbox cannot tell them apart either. The shortest parcel's payload grows from 4,096 bytes to about 5,460.

**Tests.** `secrecy/mailbox_route_shows_size_of_notes.py`.
