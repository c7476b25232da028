# Just after relays die, a plan has fewer spare shares than its sender thinks (W25)

**Found by.** The project's own documents, which admitted it.

**How it showed.** Mail can leave for about a second after too many relays have died.

**Cause.** A death is known only by a silence.

**Fix.** None is possible. A relay can die after any check and before the share reaches it, so no sender can know that its plan is whole as it sends.
Neither secrecy nor the bytes depend on it: a dead relay sees nothing, and each share is tagged. The message is repaired or waits, and fails only with
a report.

**A way that a second reader (a model) saw.** Key only over lanes that have answered since the message was accepted. It was not built. It costs each
message a round trip, and a ping on up to 240 links, which is more bytes than a small message has. It moves the blind time and does not end it: a relay that dies
between its answer and the share's arrival has the same effect, and the recipient's half of each lane is still known only from its last report. So no
protocol passes a test that may kill relays at any moment.

**Test.** The simulator's `nothing_is_keyed_just_after_too_many_relays_have_fallen_silent` is expected to fail.

**A further reader (a model), on that argument.** Stands. A relay can die between any check and the share's arrival, so a probe shortens the blind
time and cannot end it. Secrecy and the bytes do not depend on it. But the test is weaker than the argument. It kills the relays before the send, and
a probe would pass it. It should kill them just before the shares leave.
