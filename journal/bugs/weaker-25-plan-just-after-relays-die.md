# Just after relays die, a plan has fewer spare shares than its sender thinks (W25)

**Found by.** The project's own documents, which admitted it.

**How it showed.** Mail can leave for about a second after too many relays have died.

**Cause.** A death is known only by a silence.

**Fix.** None is possible. A relay can die after any check and before the share reaches it, so no sender can know that its plan is whole as it sends.
Neither secrecy nor the bytes depend on it: a dead relay sees nothing, and each share is tagged. The message is repaired or waits, and fails only with
a report.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Key only over lanes that have
answered since the message was accepted. A death after that has no fix.
