# At members that were short of disk, one mailbox that was off stopped mail for all others

**Found by.** An independent tester (a model) met it with disks that only counted as full. A script then showed it on disks that are.

**How it showed.** A parcel waited for a mailbox that was off. Mail for an office with another mailbox waited as `disk_full`, though it would have fitted.

**Cause.** [Our own fix](core-full-members-wedge.md) lets one parcel wait for its key at a time while room is short. A parcel is keyed only when its mailbox answers.

**Fix.** One waits for each mailbox. The last to be stored has always left room for its own key, so one can leave whenever its mailbox is on.

**Test.** `tests/bugs/mailboxes/one_mailbox_stops_the_others.py`, seen to fail on the code before.

**Cost.** With almost no room, a later parcel can take the room of an earlier one's key until it has left.
