# Large mail and notes held each other up in an outage

**Found by.** An independent tester (a model), on real processes, with six operators of twelve killed and a message of 8 MB.

**How it showed.**

1. With a note of another priority every 4 s, the message still read `queued` when the run ended after 70 s, though a safe plan existed.
2. Notes of its own priority, on another channel, waited 30 s behind it.

**Cause.** A wasteful plan waits up to 30 s for lost links. The pair kept the start of that wait only until its next plan, so each note began it again. And the waiting queue kept its priority's turn.

**Fix.** The start is kept until a plan finds no links missing. The waiting queue pauses for a second at a time while another stream of its priority has mail.

**What is left.** The first large message of an outage still waits 30 s if its shares would pass `memory_mb`, also for a rescue.

**Test.** `tests/bugs/outages/large_mail_and_notes_share_an_outage.py`.
