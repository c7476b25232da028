# A key for an absent recipient took the room that its parcel needed

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A sender with a short disk queued four messages of 8 MiB for an office that had just gone off. None reached the empty mailbox.

**Cause.** The recipient had been heard lately, so the first was keyed for the direct route. A key stays until its message settles, and left no room
for a parcel with a key of its own.

**Fix.** While the disk has no room for both routes, mail for an office with a mailbox is keyed only within two seconds of its answer.

**Test.** `tests/bugs/room/direct_key_blocks_parcel.py`.

**Cost.** On such a disk, mail can wait for one poll. A recipient that goes off just after it has answered can still leave a key in the way.

**Wrong guesses.** That a disk is short only once the inbox has no room at all: on a small disk that comes far later. And that a message which has been
sealed needs no key: it was keyed for the direct route just after its parcel was stored.

**A second cause.** The script still failed in about 1 run of 4, with no direct key. A parcel had been stored in the middle of the space that the last one
and its key had freed. Its own key fitted the sum of the two gaps and the free disk, but keys are stored in one piece. A member already turns unused
blocks into holes when a write has no room, and a plain office now does too. After that the script passed 18 runs of 18.

Room for keys is now [set aside](known-4-spares-give-way.md) at acceptance, so the script has another program take that room.
