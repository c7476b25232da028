# Other prices on fast paths

**Decision.** The planner keeps one set of prices. Two ways to favour near and narrow plans on fast paths were built. Each takes about 10 ms and a tenth of the frames off ten times the load, for a tenth more bytes.
Each also adds bytes to the plain mission, which has none to spare.

## The problem

Once [first contacts](early-offer.md) are quick, the median's largest term is the detour. A known pair's note on land waits 17 to 32 ms beyond its floor at the median, and 100 to 150 ms at p90, which we take for plans that go abroad.
A region has only a few operators, so a plan that stays there needs more key shares for each byte. [The prices](width.md) then often choose the far lanes.

## All paths

`crates/flow/examples/model`, as the mean of seeds 1201 to 1203. It counts shares only, and the simulator's bytes are about 0.055 higher. So the mission's limit of 1.69 is about 1.63 here.
The model gives every office of 100 Mbit/s all 600 links, which flatters its right-hand columns.

| kilobyte, copy, frame, link time | mission: shares | bytes a byte | p50 ms | ten times: shares | bytes a byte | p50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| **2, 40, 1.5, 2.5** | 108.3 | 1.625 | 151.8 | 101.2 | 1.660 | 115.6 |
| 0.8, 10, 0.6, 2.5 | 113.2 | 1.624 | 143.8 | 99.5 | 1.710 | 106.5 |
| 0.3, 6, 0.3, 2.5 | 117.5 | 1.624 | 141.4 | 98.0 | 1.748 | 102.4 |
| 0.3, 6, 0.45, 1.5 | 106.7 | 1.672 | 139.0 | 89.0 | 1.817 | 101.9 |
| 0.1, 2, 0.3, 1.5 | 107.2 | 1.688 | 137.3 | 83.7 | 1.892 | 98.5 |

**Ten milliseconds of the mission's median cost either nine more frames a message or 0.04 more bytes a byte.** An earlier search had found only 3 ms at the same bytes, since it did not let frames rise.
Processors are what fills a machine, and bytes are at their limit, so we took neither.

## Fast paths only

| design, in the same model | mission: shares | bytes a byte | p50 ms | ten times: shares | bytes a byte | p50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| A. From 20 Mbit/s, prices fall as the rate rises, and a frame's stops at 0.3 | 109.7 | 1.622 | 150.8 | 93.3 | 1.812 | 103.3 |
| A, but a frame's price never falls | 102.5 | 1.684 | 150.8 | 75.4 | 2.035 | 102.8 |
| B. From 20 to 100 Mbit/s a lane's delay counts up to five times, and from there bytes get cheaper | 107.9 | 1.634 | 150.7 | 90.3 | 1.824 | 102.1 |

The simulator then ran A, with 600 offices and early offers, on seeds that were not tuned to.

| without; with A | p50, ms | offices' frames a message | bytes a byte |
| --- | --- | --- | --- |
| The mission, seed 7702 | 153.9; 153.3 | 129.4; 130.0 | 1.679; 1.686 |
| Ten times, seed 7712 | 129.0; 123.5 | 110.5; 101.4 | 1.688; 1.837 |
| Ten times, seed 7713 | 141.4; 129.3 | 109.3; 100.1 | 1.710; 1.861 |

p99 did not move. Real runs of the mission already send 1.68 to 1.69 bytes a byte.

- **The mission's hubs have the rates of the target's field offices.** So no threshold helps the one and spares the other's bytes. A threshold above 100 Mbit/s would, for under half of the target's mail. It was not built.
- **The model was wrong about A's bytes,** which it had falling. We did not find why. A hub divides its rate among its recipients, and the model does not.
- A also failed two simulator tests on fast links, `a_rate_is_back_ten_seconds_after_its_link_was_slow_with_or_without_mail` and `a_busy_office_gets_fewer_packets_until_it_is_calm_again`. Neither was traced.
- With packets of 1,500 bytes, a tenth more bytes gives back much of what fewer frames save.

B is the commit "Price a lane's delay higher, and bytes lower, on fast paths", and the next takes it out. A was not kept.
Where packets bind and bytes are free, the row with 75 shares is the one to try, on the office's own word that its link is not metered.
