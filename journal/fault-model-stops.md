# Four more cases that were called beyond any design

Their authors proposed these for the [fault model](../docs/promises.md). An independent tester (a model) tried to refute each, as [before](fault-model.md). The designs below were thought through and not built.

| case | attempt | verdict |
| --- | --- | --- |
| Mail waits out its recipient's pause in a buffer | Ask the relays first: their answers can wait in the same buffer. Correct the date later: that helps only a reader who is not already waiting. | Stands |
| The same row's later mail, which only relays with false clocks carried | That mail leaves after the pause, so a round of pings before each delivery would date it. | Refuted as a necessity. It is a choice, which saves each message a round trip. |
| Over a third of the relays were replaced, and none remembers later voters | Trust the roster's present relays: a rebuilt side of a split does the same. Have offices keep the voters too: that would cover relays that lose the file, but not a network that has never run. | Stands where no node has seen later voters. For lost files it is a choice of where they are kept. |
| A lone office loses `store.db-wal` | Keep the log twice: that doubles the writes, and the same fault can take both. Go on unasked, as an office that loses its whole disk does. | The loss stands. The stop is a choice. |
| One of three members has lost rows while another is down, or all have | Copy the sound database, whose checksums pass: that goes on, at the risk of a fault that checksums miss. Where all three lost different rows, merge them. | A choice, as the row says. But "with none sound, to go on is to give up mail" holds only if all lost the same rows. |

**The advice for a lost log left out a risk.** A keyed message was delivered and collected, its sender was killed, and its log and `commits` were deleted. The repeat under the same key got a new id, and arrived a second time without `redelivered`.
The key was in the lost log, so no design can know it. The guide now says so. Incoming mail that only the log had recorded came again by itself.

Damage to both the log and `commits` was not run.
