# One key, one request

Single sends, batches and bulletins each filed a client's key under names of their own. So one key could serve three requests, and each part of a batch lapsed by itself.

**A batch's first part has the key itself.** The store then decides between a batch and a single send in one commit, and a batch of one part is the same request as a single send. A key that 0.6 filed for a batch still counts for that batch's repeat.

**Each part's fingerprint covers all the parts.** So any part that is still in force shows that the whole request is the same. One commit numbers a batch in a row, so the other ids come from the history. If that has forgotten some, the repeat gets 409 and sends nothing. An unsettled part still goes to the store as a repeat, so that the answer rests on a commit as before.

**Bulletins and other sends look for each other's key** before they are accepted.

## What was weighed

- A record for each keyed batch, as bulletins have, would add a commit to the busiest path.
- Filing every part under the key itself would keep it in force to the last part for any kind of request. But the store takes equal keys in one command for repeats, so that needs a new command that carries content.
- Reading each key once, before anything else, was tried and taken back. With `Recipient-Id` the commit is the first to read the key's row, and the tests of damaged rows rely on that to reach the commit. A single send therefore reads its own key early only if another request may have it, and goes on if the look for those meets damage.

## Cost, and what is left

Each new key takes two more reads. A program that gave one key to a batch and to other mail now gets 409.

A bulletin and another send that come at the same moment under one key can both be accepted. No fix was attempted. A lock would not hold among members, so the commit must judge both: a send's that no bulletin has claimed the key, and a bulletin's that no message has it. A commit's only condition is one note. So a send would have to displace a bulletin's claim, which may be that of a dead request, then look for that bulletin's messages to every office, and commit provided that the claim is still gone. A bulletin would look for the send's key after its claim. That touches every keyed send, batch and upload, and was too large to land. From reading the code, the window is as long as the slower request's body takes, since each looks when its headers come. And a day after a batch's *first* message has settled, only a repeat of the batch finds its key: `?key=` and a single send do not: [that bug is open](bugs/key-lapses-with-a-batchs-first-part.md).
