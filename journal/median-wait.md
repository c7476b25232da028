# Where a message of median size waits

**Finding.** Of 77 ms beyond the floor, about 62 pass between its first share and the last that it needs. Three commits take 11, and all else 5. Nothing was taken off this path: the store's part is [syncs that promises rest on](syncs.md#the-roofline), and the rest is the plan's.

## The method

One run of `variants.py plain --seed=7102 --offices 300 --relays 240 --seconds 60`, with key ahead off, on 10 cores and one disk of a busy machine, with no link-time optimisation.
A throwaway patch logged each step on the machine's one clock. The build had the longer log that was later reverted, which may add a millisecond to each commit.
The median size was 31 KB. The table has the messages of 21 to 46 KB, in ms. Means add up, and medians nearly do.

| step | 376 of known pairs: median | mean | 326 first contacts: median | mean |
| --- | --- | --- | --- | --- |
| from when it is due until the store has it: the lab's client, HTTP | 2.5 | 2.9 | 2.7 | 2.9 |
| the commit that accepts | 3.9 | 4.6 | 4.2 | 4.8 |
| its turn and its plan | 0.5 | 12.5 | 0.7 | 1.4 |
| splitting | 0.4 | 0.5 | 0.4 | 0.5 |
| the commit that keys, with the wait for the store | 3.9 | 4.9 | 3.9 | 5.0 |
| until the first share arrives | 78.5 | 81.4 | 95.4 | 109.6 |
| until enough have | 61.5 | 62.3 | 75.9 | 77.0 |
| decoding, and any wait for an offer or for earlier mail | 0.6 | 2.5 | 0.9 | 70.8 |
| the commit that delivers, with the wait for the store | 3.8 | 4.7 | 4.2 | 5.0 |
| until the reader has it | 0.7 | 0.9 | 0.8 | 0.9 |
| **all** | **151.5** | **177.2** | **223.6** | **277.9** |
| the floor | 74.1 | 81.8 | 80.5 | 102.7 |
| the floor with the shares' bytes | 85.2 | 106.1 | 103.2 | 129.9 |

## What could go

For a known pair, by the means, of 95 ms beyond the floor:

| part | ms | what would remove it |
| --- | --- | --- |
| Detours, with the relays' and the gathering's own time, and its turn | 50 | Stock on the far lanes. This was found by subtraction, and not split further. Gathering pauses for 0.5 ms at a time. |
| The shares' extra bytes | 24 | Key ahead, and shorter headers |
| Nine syncs of 1.2 to 1.4 ms, and their commits | 14 | A third would go if the commit that accepts also keyed. In memory a commit takes under a millisecond. |
| The clients, splitting and decoding | 7 | |

A known pair waits for no round trip. A first contact can, since nothing is delivered before the sender's offer, which follows the recipient's challenge. At the median that is hidden behind the shares, and on average it adds 68 ms.

Telling the office of new mail before the count is synced would overlap planning and splitting with that sync. It would gain 0.9 ms of 151, and let an offer name mail that no count covers, so it was not built.
