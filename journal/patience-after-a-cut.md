# Patience after a cut

**Problem.** Behind a forwarder that is 80% used, an operator falls silent, the forwarder halves its speed, and a fifth of the offices are cut for 3 s.
The longest wait was over 10 s on 4 simulated seeds of 20. An unrelated change of the draws took the test's own seed there too, at 10.3 s.

**Decision.** Late relays put off a repair by one second at most. That removes one cause. **The aim of 8 s on ten seeds is missed,** and 3 seeds of 20 still pass 10 s.

## What the slowest mail waits for

A throw-away build printed each wave, ask and ack, and we read the slowest conversation of seven seeds.

- **Patience.** After a cut, pongs come as TCP's back-off frees each link. The estimate then reaches 2 to 3 s, though the queue is 100 ms, and an empty account makes that 9 to 12 s of patience.
  On seed 21 a transfer had 79 of its 80 shares. The recipient answered in 0.26 s that it had stalled, and the sender repaired nothing.
- **TCP's back-off.** A link that loses four resends is dumb for about 7 s, and a message needs nine tenths of its lanes. Repairs go on such links too, and end a few shares short (seeds 27 to 29).
  By reading, the same estimate allows a pong up to 9 s, so those links stay in use.
- **Pings.** Pings and pongs take 1,000 to 1,400 packets a second until 13 s after the fault, which is all that is spare. With relays' doubt off, seed 28 stopped dropping packets 5 s sooner.

## Options

The longest wait in seconds. The test has seed 3.

| option | 3 | 21 | 22 | 23 | 24 | 25 | 26 | 27 | 28 | 29 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 10.3 | 10.3 | 7.3 | 7.5 | 7.7 | 8.0 | 7.1 | 9.9 | 10.8 | 10.4 | 7.1 |
| **Patience for a receipt is 1 s at most.** | 8.7 | 7.4 | 7.2 | 7.2 | 6.7 | 8.4 | 7.1 | 11.1 | 12.8 | 12.7 | 7.1 |
| The same with 2 s | 7.4 | 9.2 | 7.2 | 8.8 | 7.7 | 7.8 | 7.1 | 9.9 | 13.9 | 10.9 | 7.3 |
| 1 s, for asks and rescues too | 8.7 | 7.4 | 7.2 | 7.2 | 6.7 | 8.7 | 7.1 | 9.9 | 10.8 | 13.7 | 7.1 |
| 0.5 s for all three, and never doubled | 10.4 | 8.6 | 8.8 | 8.0 | 7.0 | 7.5 | 7.0 | 9.9 | 13.2 | 28.9 | 7.6 |
| Asks stay wide, and no back-off or lag lengthens a wait. | 9.6 | 8.3 | 7.9 | 10.2 | 10.2 | 7.4 | 7.5 | 13.7 | 12.5 | 12.7 | 9.1 |
| Repairs have twice the spares. | 9.3 | 10.3 | 7.2 | 10.2 | 10.2 | 7.9 | 7.2 | 10.1 | 10.3 | 13.5 | 9.2 |
| A confirmed relay asks one witness for each vote (half of [the patch](patches/closed-witnesses.patch)). | 10.3 | 10.3 | 6.4 | 7.8 | 7.0 | 8.2 | 7.1 | 9.8 | 13.9 | 12.7 | 9.0 |
| That, with the decision | 8.1 | 9.2 | 6.5 | 8.6 | 6.7 | 8.6 | 7.1 | 7.9 | 9.9 | 10.9 | 6.7 |
| A silent witness has no siblings pinged, with 1 s for all three. | 8.7 | 7.4 | 7.0 | 7.3 | 6.9 | 8.0 | 7.1 | 8.1 | 9.3 | 10.9 | 7.4 |
| Silence raises no doubt in relays (unsafe, to see the bound). | 7.2 | 8.2 | 6.4 | 7.1 | 12.8 | 7.6 | 7.0 | 5.9 | 9.1 | 9.7 | 7.1 |
| That, with 1 s for all three | 7.3 | 9.1 | 6.4 | 6.8 | 8.0 | 7.6 | 6.9 | 5.9 | 9.3 | 10.8 | 7.2 |

| | mean of seeds 21 to 30 | mean of 31 to 40, which were not traced | over 10 s, of 20 | worst |
| --- | --- | --- | --- | --- |
| before | 8.6 | 8.6 | 4 | 10.9 |
| the decision | 8.8 | 8.1 | 3 | 12.8 |
| with one witness for each vote | 8.2 | 8.4 | 2 | 12.0 |

**These differences are within the noise, and the worst seed is worse.** The case for the change is the trace: a repair that is known to be needed was withheld for seconds. The test can fail again at any change of the draws, about one time in seven.
Asking one witness for each vote gained nothing by itself, so it stays out. On four bad seeds, leaving out pings for rates under strain, or reports to idle peers, gained nothing either.

A second reader (a model) holds that the cap is outside R29, whose timeouts follow measured delay. Past one second this one follows only the peer's lag. It also finds the test's pass to be largely luck.

**Our wrong guess** was that timers alone held the mail. With 0.5 s of patience one seed jammed, so patience is needed. Even with no doubt in relays, one seed passes 10 s.

**Next to try:** keep pongs that TCP's back-off has held out of the estimate. Links that are still dumb would then leave plans and repairs within a second or two.

```sh
USED=80 FAULTS=3 SEEDS=21,22,23,24,25,26,27,28,29,30 cargo test -p splitmesh-lab --test sim sweep_of_loads -- --ignored --nocapture | grep used
```
