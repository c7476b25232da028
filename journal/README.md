# Journal

One page for each design decision: the problem, every option that was tried with its numbers, what failed, and the wrong guesses.
These twenty explain most of the system. [The index](INDEX.md) lists every page, [`bugs/`](bugs) has one for each bug, and
[the docs](../README.md#documentation) describe today's product.

| | decision | the question that it settles |
| --- | --- | --- |
| | **Secrecy** | |
| 1 | [planner](planner.md) | Which relay gets which shares, so that no coalition sees enough? |
| 2 | [width](width.md) | Over how many relays should a message of a given size go? |
| 3 | [masked-stock](masked-stock.md) | Can key be sent ahead of its message, and be as safe as fresh key? |
| | **Who belongs** | |
| 4 | [roster-statements](roster-statements.md) | How does a voided key stay void, in whatever order the news comes? |
| 5 | [anchor](anchor.md) | Which side of a split network may send? |
| | **Delivery** | |
| 6 | [epochs](epochs.md) | How is order kept when an office's disk goes back in time? |
| 7 | [deadlines](deadlines.md) | Whose clock may fail a message? |
| 8 | [rescues](rescues.md) | What finishes a message whose relays have gone? |
| 9 | [mailboxes](mailboxes.md) | How do two offices write when they are never online together? |
| 10 | [files](files.md) | How is a file of 2 GiB one message? |
| | **Load** | |
| 11 | [window-of-work](window-of-work.md) | What keeps 3,000 senders from collapsing a hub? |
| 12 | [rate-controller](rate-controller.md) | How does an office find the rate of its link? |
| 13 | [syncs](syncs.md) | Which syncs does a message need? |
| | **Disks and members** | |
| 14 | [page-checksums](page-checksums.md) | How is damage detected before it becomes an answer? |
| 15 | [failed-syncs](failed-syncs.md) | What is true after a sync has failed? |
| 16 | [one-path](one-path.md) | How do plain offices and members share one store? |
| 17 | [copies](copies.md) | Where are the bodies, when members should add up? |
| 18 | [zones](zones.md) | How does an office outlive a data centre? |
| | **Checking** | |
| 19 | [outside-check](outside-check.md) | How are the promises checked from a client's record alone? |
| 20 | [fault-model](fault-model.md) | Which faults lie beyond any design? |

[Results of 0.6](results-0.6.md) has each target, met or missed.
