# Claims with no keeper

This replaces "Leases are in memory" in `api-clients.md` for members, and what `members.md` says of claims at the keeper.

## The problem

One member, the keeper, held all leases, and the others passed it each claim. That had three faults.

- Each claim looked up the head of every queue: 11.7 ms at 3,000 senders, so 85 claims a second at most.
- A passed-on claim outlived its client, and took the next message for a whole lease.
- Two followers that were cut from each other gave 503 while `/healthz` was 200.

## Who grants a lease

| option | verdict |
| --- | --- |
| The keeper, with an index | Cures the scan, and neither other fault. |
| The owner of each sender's conversation | The first plan. A claim that names no part must then wait at up to 16 members at once, and take back what the slower ones grant. Both faults return with each hop. Not built. |
| A lease on each inbox row | No garbage, and `attempts` for free. But a claim of 100 rewrites 100 rows at every member. Not built. |
| **The log, by compare-and-set** | Any member picks from its own replica and proposes. An edit counts only if the lease still has the version that it saw. |

The log already is one authority for every sender, and a member that serves can reach it by definition. So no request is passed on, and a
client that leaves drops its own grant. A plain office runs the same code and skips the log, so its claims still cost no commit.

The price is races: members that pick the same queue waste an edit. A member therefore takes the queues of its own shards first. It leaves
another's alone for 50 ms, if that member has granted a lease in the last second. A claim that names a part or a sender skips this, and so does any claim
once the oldest queue has not moved for a second, since the other member's workers may want other channels.

## The index

Each member keeps each queue's head and lease in memory, and follows the store by what each commit collected or leased, and by reading arrivals
past the last one seen. It is built at the first claim, so an office with no workers pays nothing. It is only a guide: if it is stale, the edit
fails in the log, and the failure corrects it.

A finished lease stays in the store for the next claim to overwrite, which saves one write for each message when queues are one message long.
Past 8,192 of them, each claim deletes 256.

Attempts are a staircase in the lease, not a counter in each row. Claims take a prefix of a queue, so the count never rises along it.

## A message that kills its worker

In 0.3 a lapsed claim came back whole, so 20 good messages died with the bad one, 16 times over. Now each message of a lapsed lease is claimed alone.
Halving the batch at each lapse would need fewer claims for a slow worker, but costs the good mail seven leases in place of one.

## `recv` does not claim

Claims take a queue in order, and `recv` must pass over the pieces of a file that is not whole. A killed `recv` must also not hold mail for a lease.
So it takes a turn, which lasts as long as its connection, and which among members is one more lease that its member renews.

## Figures

`bench/scripts/time_workers.py`, three runs of each commit in turn on a quiet 32-core AMD EPYC, release builds without LTO. 32 Python workers
claim 100 at a time, read each message, and collect in one request, for 5 s of a backlog of 90,000 bodies of 100 bytes from 3,000 senders. All members share one
machine and disk. Every run checks that each message was handled once and in order. Messages a second: median, and range.

| case | `0be0663` | now |
| --- | --- | --- |
| One machine, 3,000 queues | 5,067 (4,788 to 5,487) | 11,290 (11,206 to 11,706) |
| Three members, 3,000 queues | 5,768 (5,473 to 6,808) | 8,849 (8,722 to 9,636) |
| Three members, 90,000 queues of one message each | 359 (one run; in two, a member was not yet listening) | 5,738 (5,509 to 5,813) |

The last row is the nearer to a live hub, where queues are short, and it misses 6,500. It pays one lease for each message at every member. It has not been
measured with 12 members, on separate machines, with the mission's sizes, or while mail arrives.

Four workers on one machine, with bodies of 4 KiB: 2,658 a second (2,391 to 2,754) when each message is collected by itself, 8,279 (7,687 to 8,708) with one collect for each claim,
and 29,299 (28,444 to 31,123) with `bodies` in four parts.

## What failed

- The first index looked each queue up in order to pass it over. A member that is ahead with its own shards has all the others' queues in front of it, so that was a
  scan again. The ready list now holds the sender beside the head. That change was not measured by itself.
- The page still goes to the keeper. Through the leader it answers when two followers are cut apart, but it then hung: the keeper read each message from a holder
  that it could not hear. Such holders are now asked last.
- A request to another member waits for as long as that member answers pulses. If one established connection is silently dropped while pulses pass, the request waits
  until that ends. The outside check's proxy made such cuts by mistake, after restarts. That fault is open.
- `attempts` can be one too high. A member that stalls for longer than a lease, between its grant and its answer, finds the lease given to another and drops its own.
  The grant has been counted by then. Handing the message out all the same would give it to two workers at once.
