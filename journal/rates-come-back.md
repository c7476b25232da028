# Rates that come back

**Problem.** An independent tester (a model) let senders run for only 3 ms five times a second, for 20 s. A quiet minute later they were 6 to 15 times slower than the controls.
Pongs that were read out of turn passed for loss, and a rate rose only while it was the limit.

**Decision.** A late turn forgets the pings that were out. A rate that fell returns by time. Two rules for the downlink follow below. [The guide](../docs/internals/links.md#rates) has them all.

## The return

Only the rate returns, and what is *proven* stays low. That keeps pings dense and the uplink's pause early, so a link that is still slow costs one short queue.

| 10 s after the fault, over the control's time for 10 MB | before | after |
| --- | --- | --- |
| Simulated: a downlink of 100 Mbit/s had 2 for 20 s of notes; then silence | 8.55 | 1.00 |
| The same, while notes go on | 7.76 | 1.00 |
| The same for the uplink | 1.10; 1.00 | 1.06; 1.05 |
| Real processes, starved as above: the slowest of six over the slower control, in one run on a very busy machine | 4.1 | 1.5 |

The simulator reads all that waited in one instant and in order, so it still cannot starve an office. The rates' own model now can: it stops the office, and shuffles what has come.

| first try | what happened | now |
| --- | --- | --- |
| A rate returns when little is sent and no round is late. | A paused uplink sends little, and a queue of 17 s ends no round. The rate returned every 12 s, into that queue. | Seven overdue pings put it off, as does any change of the rate. |
| Only a fall at a full link counts against the last return. | The first round after a return has no measure of what was sent, so none counted. | Any fall soon after it counts. |
| Every fall is undone. | A downlink's first guess is three times its handshakes, and came back too. | A fall at the link's best has found its limit. |
| The same wait beside another upload | It took 71% of the link, and left the other under 30%. | Four times the wait |
| The smallest fall is undone too. | No gain, and it moved the timing of thin lines. One of the explorer's kept seeds then met the known needless rescue among jammers. | Within 15% it is left to measurement. |

**Not covered.** The measured loss of packets still falls only with further mail. A first guess that was made while the machine was starved rises only under a backlog.

## A downlink that falls from 20 Mbit/s to 1

Credit for a second at the old rate is a queue of 18 s at the new. In the simulator the first round ended that much later, and halved the rate. It then stayed at 10 Mbit/s for the whole minute, since a queue that shrinks is no proof of a full link.
Now arrivals that drop under a quarter, while seven pongs are a second overdue, set the rate at once. In the simulator it then follows the line.

**With real TCP the target of 10 s is missed.** In three runs on a very busy machine the first report came after 26, 46 and 51 s, with 9 to 20 rescues. The rule fired after 5 s in one, and far later in two.
Behind a queue of 240 ms most packets are dropped, and some connections back off for tens of seconds. A message needs nine tenths of its lanes, so it waits for those.
The frames that arrive also understate the line, once by four times, so the rate now rises quickly from there. A cure must act in the first 300 ms, before the old credit is spent, and so probably at the sender.

## A hub that is short of processor

In the simulator, 200 senders offered 600 notes a second to a hub that takes 150 µs over a frame. It put its link of 1,000 Mbit/s at 24, and what was proven fell from 193 to 31. It read about as much as with a declared rate.
The less it grants, the more of its time goes to asks, so each fall bears out the next.

Frames that come over 2,000 a second now prove no shortfall. The window of work bounds their queue whether link or processor is the cause. The price is that a link which slows to a few Mbit/s while it carries only notes keeps too high a rate.
A word from the driver, that frames had waited for the process, would be exact, and was not built. **The case of 3,000 real senders was not run again.**

## A link that stays slow

An independent tester (a model) slowed a simulated line of 20 Mbit/s for good, and sent 1.5 MB over it eight times, four minutes apart. So the rate could return before each of the first few.

| slowed to, Mbit/s | MB sent, without returns and with | longest wait, s |
| --- | --- | --- |
| uplink 0.5 | 30.8; 30.9 | 60; 59 |
| uplink 2 | 29.4; 30.6 | 16; 14 |
| downlink 0.5 | 28.5; 29.7 | 61; 62 |
| downlink 2 | 28.3; 29.9 | 15; 15 |

A metered link pays up to 6% for returns that fail. That is one seed, and the simulator's queues drop nothing, so TCP's resends are not in it.
