# What the log assumed of Linux and of openraft, and the dismissed member

A reader (a model) listed these from the code. None had shown in a run but the last.

| assumption | why it is wrong | now |
| --- | --- | --- |
| A sync at a start makes what was just read durable. | After a failed sync Linux marks the pages clean. They can be read, and no later sync writes them. | A start syncs each file, drops its cache and only then reads. What is lost so was never acknowledged. The simulated disk now drops pages as Linux does. |
| A read of the archive may give nothing. | openraft's reader must give every entry that the log has. Version 0.10 happens to take nothing for a heartbeat, and three more places in our code made up for that. | The read fails, Raft stops, and starts again without the archive. The leader hands over to itself, so no lease delays it and the view stays. Those three places are gone. |
| `allow_log_reversion` is safe. | openraft warns that a wiped voter can elect a leader which lacks a committed entry. | It stays. The flag only lets a leader send entries again, and the one-shot form has the same danger. The start rule's floor is the guard. openraft's own example is now a scenario, which fails when the floor is taken away. |
| The alarm and deadlines have one clock. | Deadlines count a suspend, and `CLOCK_MONOTONIC` does not. A laptop that woke slept on for the rest of its timeout. | The timer is `CLOCK_BOOTTIME`. This has no test, since a test cannot suspend its machine. |

For the first we also weighed writing the last flush again. In place, a power cut could tear blocks that had been synced. In a new file, it needs one atomic record, and room on a disk that may be full.

## The dismissed member

When two of three restart, the third must start again too. It took the ordinary stop, which waits up to 3 s for a mailbox. Meanwhile its group entered the new view, so its barriers passed and it granted claims from leases
that it no longer heard of. And its office was never told that it had lost its shards, so the restarted members took it for a twin and stood down for 15 s. An independent tester (a model) found both.

A check in each handler of the API would have missed one. Every answer rests on a barrier or a proposal, so the process resigns from its group instead, and both fail from then on. The driver ends without a last word.
