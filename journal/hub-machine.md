# What a hub's state machine costs

## Time

With links on other threads, the state machine's own thread is what limits a hub. The aim was 35% of a core at ten times the mission's load.

A profile of the simulator was no use, since its own heap and its jobs drowned the machine. So headquarters' inputs were recorded in a simulated run, and replayed
into a new `Office` on a thread of its own, with jobs on another. The recorder was not kept. The workload is 8 s of `mission.py --seed 9102 --load 10 --links 10`, with only
headquarters' rows. The figures include the replay's waits for jobs, a call of `advance` for each packet, and every first contact.

| seconds of CPU, three replays each | `f2fa07f` | `218e5c1` | `e1338a6` |
| --- | --- | --- | --- |
| on a busy 32-core AMD EPYC | 4.47, 4.16, 5.16 | 3.55, 3.06, 5.03 | 3.71, 3.81, 4.03 |
| on cores set aside, with the others busy | 4.32, 3.60, 3.66 | | 3.64, 3.31, 3.17 |

That is about 41% of a core, from 46%, so the aim is missed. Two things were worth changing. `malloc` was over a fifth of the profile, mostly one allocation for each
share, and shares now go in blocks of 64 KiB. Picking lanes for a talk was nearly a tenth, and is now one pass with no sort. `e1338a6` also has other work, which adds some back.

The other suspects were innocent: finding a peer, stepping peers at each commit, eviction and roster changes were each about 1% or less. What is left is flat. Tags are
about 19%, `malloc` 12% and X25519 at first contact 5%.

## Memory

Offices' memory crept for an hour, and an office never drops a conversation. One that had carried a message each way, and then been quiet for 15 minutes, added 11.4 KB of heap
(`tests/hostile/idle.rs`), besides two ciphers that the test cannot see. Much of it was empty B-trees, each of which keeps a root for eleven entries.

Dropping a quiet conversation was rejected unbuilt. It holds the recipient's place in each run and the counts that make replays harmless, and the machine cannot read
those back from the store. Instead each minute an office frees the empty collections and the ciphers, and any link report that is too old to use. That leaves 4.7 KB.

So memory still grows with the offices that one has met, but it should level off at about 14 MB for 3,000 instead of 34. The hour was not run again for this.
