# Churn can make accepted mail fail as `stranded` (W26)

**Found by.** The project's own documents, which admitted it.

**How it showed.** Two operators of twelve go after a message was keyed. It fails after two minutes, though a new plan would work.

**Cause.** A ledger is never extended, since the relays that have gone may have seen their shares.

**Fix.** None: the promises ask for this. The lost slots' shares count against the cap for good, so giving them to other relays would pass it. That
leaves waiting, which holds up the channel until the deadline, or failing with a report. The brief allows both. Sharing it afresh is safe, and is what
the sender's program does when it sends it again.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Wait until the deadline, or
key only ledgers that outlast two lost operators.
