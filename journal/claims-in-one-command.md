# The log decides a claim in one command

This replaces the compare-and-set and the undoing in [claims.md](claims.md). The index and the head start there stay.

## The problem

A member worked a lease out by itself, and the log only compared versions. A request that ended early took its lease back with a second write. To keep
a repeat safe from that undoing, the repeat gave each lease its next version, and two repeats computed the same one. So the loser's undoing took back
the winner's lease, and two workers held one channel (`keyed_claims_under_faults`). A repeat at another member also could not see a first try that was
not yet in the log, and took other mail (`claim_repeat_passes_its_first_try`). Three earlier patches had each added a wait.

## The design

A member names candidates: a queue, its first message and the last one wanted. Applying `Command::Claim` decides the rest: whether the key has been
decided, whether each queue is free by the log's own clock and incarnation, whether a message goes alone, and its attempts. The answer is then read from the
store, which lists a key's queues, so a first try and a repeat run the same code. Releasing and the turn of `recv` are decided in the applying too.

A stale proposer cannot harm: a head that it has seen was the head, and applying checks that this message is still there, at one row's read for each queue.

## What a key remembers

| option | verdict |
| --- | --- |
| Only the leases carry the key | A try that a paused member proposes late, after its repeat's mail has been collected, takes fresh mail that nobody hears of. Only the undoing had covered that. |
| A row for each key, with its queues, deleted by the last collect | The same fault, and a lookup in every collect. |
| A row for each key until it expires | Right, but rows grow with the rate times `lease_s`, which may be a day. It needs a sweep, an index and a limit. |
| **16,384 rows of up to 16 keys, chosen by the key's hash** | Writing a row drops its expired keys, and then its oldest. No sweep and no new table, and 262,144 keys at most. |

Forgetting early is safe: a late try is then a new claim, so mail may wait out a lease, and is never held twice.

An empty answer is a decision too. Otherwise a repeat says "nothing", the worker moves on, and its first try is granted a moment later. So a keyed claim that
finds nothing costs one commit, and a key that is used again within its `lease_s` gets nothing. A claim that only loses its races stays undecided, and looks again.

## What it costs

- A plain office's claim was free, and is now one commit. In return its `attempts` outlast a restart, and it has no path of its own. That a full disk
  could then lock workers out was the worry: `workers_drain_a_full_disk` claims 800 queues with no byte free, from the room that the database keeps.
- With no undoing, the mail of a claim without a key waits out its lease if the client hangs up during the commit. Entries are still read before the commit, so that window is short. [It is now taken back](bugs/claims-1-hung-up-claim-holds-mail.md).
- The lease's row is as in 0.5, with the claim's id where the version was, so the migration has nothing to do (`upgrade_keeps_attempts`).
- The study guessed 150 lines fewer. The product's code grew by about 100, since the decisions moved and did not vanish.

## Later

A release with a delay sets `until` and clears `claim`, and `lapsed_once_over` must then pass over a lease with no claim. Extending is a command like
`EndLeases` over the queues that the index has under that claim, which also moves the key's expiry.

## Wrong guesses

- At first a key's row did not list its queues, and a repeat found them in the index. One run of `keyed_claims_under_faults` passed, and two of ten failed: a
  repeat got part of its mail, or none. By reading, the index misses the batches that a member applies between its API's start and its office's, and those outside the view, which a timer
  had covered. So a guide had become a witness. The answer now comes from the store alone, and the index reads afresh at each change of view, with no timer.
- We first answered a repeat from the index alone when its leases were there. That is sound, but it is a second path, and `claim_repeat_takes_other_mail`
  rightly assumes that a repeat waits for the log. Every try now goes through it.
- Answering only with leases that still run would loop for ever on a `lease_s` shorter than a commit. A try is given what it has just been granted, unless another has it.
