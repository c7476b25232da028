# Holders that are only slow are taken for hung

**Fixed.** Found by an independent tester (a model). The fix for hung disks made it.

**Promise.** "Any member answers any request", and the office goes on if a disk is slow (docs/members.md).

**Trigger.** Five members have 500 notes in the inbox, and each read of `bodies` takes 100 ms, as on a busy shared volume. With 300 notes at 40 ms it does not show.

**How it shows.** At a member that lacks the copies, `/v1/inbox/bodies` gives 503, "held by members that do not answer", or ends early. Before, every member gave all.

**Cause.** `while_moving` (crates/node/src/member/transfers.rs) gives a read up after 8 s with no bytes. But one read has up to 256 ranges, and the holder reads them one by one before it sends a byte. It also finishes each read that was given up, so every holder does the work in vain.

**Fix.** After half a second a holder answers with the ranges that it has read, and is asked for the rest. Each answer is progress, so the 8 s now bound one range. A holder that was given up also stops reading.

**Test.** `slow_holders_are_given_up.py`

**Cost.** One more round trip for each half second of reading, on slow disks alone.
