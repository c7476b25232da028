# Partial messages can stay for a day, on up to 4 GiB of scratch disk (W29)

**Found by.** A review of the documents against the brief, which fears that stragglers fill a recipient's memory.

**How it could show.** A sender falls silent in the middle of a large message. Its shares stay in the scratch file for 24 hours.

**Status.** The part that the reader refuted is fixed: see the end.

**Why the stay breaks no promise.** They take no memory beyond the budget, and the disk that they take is bounded by the inbox's room. Any that has been idle
for 8 s gives way to a transfer that waits for space, so they hold up no mail. A slow jammer cannot cause one, since a message is decoded without the
shares of six relays.

**Tried on paper.** A shorter stay would make a thin link start a large message again after each night's outage, which is [a bug of its
own](core-half-received-starts-over.md). Nothing was changed.

**A further reader (a model), on that argument.** Does not stand, in part. The day's stay is sound. But by the code, "they hold up no mail" is not
true. An idle transfer gives way only to one that waits for scratch space (`next_to_evict`). It does not give way to a delivery that lacks disk
(`deliver_one`), or to a send that is refused for a full disk. Yet the scratch file takes from the same free disk. And that file shrinks only from its
end, so one idle transfer near the end keeps all of it allocated for a day. Fix: punch a hole for each freed block, and drop idle transfers before
mail waits as `recipient_full` or a send is refused for disk. The cost is that such a transfer starts again, and only when the disk is short. It
already does so when scratch space is short, and its sender still has the message, so no promise breaks.

## Idle transfers on a short disk

**How it showed.** A script confirmed the reader's claim on real processes. With a silent sender's share log on a nearly full disk, another office's mail waited as `recipient_full`.

**Fix.** While the inbox has no room for the largest message, a transfer that has spilled or is logged goes after 8 s of idleness, as it does when scratch space is short. The scratch file has
holes punched for freed blocks.

**Test.** `tests/bugs/room/idle_transfer_holds_the_disk.py`, seen to fail on the code before, and `a_block_at_the_end_of_the_file_keeps_none_of_the_disk_before_it`.

**Cost.** On a disk that `doctor` calls full, a half-received message starts again. It could hardly have been stored there. Each freed run of the scratch file takes one system call.

**Not taken.** Dropping idle transfers whenever any sender waits for room. One sender that is over its own share would then restart every other office's slow transfers, on a disk with room to spare.
