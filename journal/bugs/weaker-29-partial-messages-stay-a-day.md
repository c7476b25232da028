# Partial messages can stay for a day, on up to 4 GiB of scratch disk (W29)

**Found by.** A review of the documents against the brief, which fears that stragglers fill a recipient's memory.

**How it could show.** A sender falls silent in the middle of a large message. Its shares stay in the scratch file for 24 hours.

**Why it breaks no promise.** They take no memory beyond the budget, and the disk that they take is bounded by the inbox's room. Any that has been idle
for 8 s gives way to a transfer that waits for space, so they hold up no mail. A slow jammer cannot cause one, since a message is decoded without the
shares of six relays.

**Tried on paper.** A shorter stay would make a thin link start a large message again after each night's outage, which is [a bug of its
own](core-half-received-starts-over.md). Nothing was changed.
