# A key for an absent recipient took the room that its parcel needed

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A sender with a short disk queued four messages of 8 MiB for an office that had just gone off. None reached the empty mailbox.

**Cause.** The recipient had been heard lately, so the first was keyed for the direct route. A key stays until its message settles, and left no room
for a parcel with a key of its own.

**Fix.** While the disk has no room for both routes, mail for an office with a mailbox is keyed only within two seconds of its answer.

**Test.** `tests/bugs/record2/direct_key_blocks_parcel.py`.

**Cost.** On such a disk, mail can wait for one poll. A recipient that goes off just after it has answered can still leave a key in the way.

**Wrong guesses.** That a disk is short only once the inbox has no room at all: on a small disk that comes far later. And that a message which has been
sealed needs no key: it was keyed for the direct route just after its parcel was stored.

**What is left.** The script still fails in about 1 run of 6, where it failed in all, so it is marked as failing at times. In those runs no direct key is made. One or two
messages are held, and the next parcel is stored and finds no room for its own key, with 36 MiB free. The cause was not traced. Its key may be larger than
`KEY_PERCENT` allows for, or the freed space may be in pieces.
