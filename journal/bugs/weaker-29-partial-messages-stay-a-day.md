# Partial messages can stay for a day, on up to 4 GiB of scratch disk (W29)

**Found by.** A review of the documents against the brief, which fears that stragglers fill a recipient's memory.

**How it could show.** A sender falls silent in the middle of a large message. Its shares stay in the scratch file for 24 hours.

**Why it breaks no promise.** They take no memory beyond the budget, and the disk that they take is bounded by the inbox's room. Any that has been idle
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
