# Two copies of one office

**Decision.** A starting office takes no frames until it has asked its relays for a twin. It stands down only on a
signature over its nonce. Relays say how long a twin could need, and the office does the waiting. If two come to serve, the one
that has served longer wins.

## The problem

At `8fc8050` a relay gave an office's frames to its newest link. `tests/relays.rs` starts a copy of a running office's folder and
writes to the office ten times. Against that release the copy got all ten, and the original none.

The newest link has to win after a power cut, when every relay holds a dead link that looks just like a live twin's. Only silence
tells them apart, and silence takes time. That time is added to every start after a crash.

## How long to wait

Time until the links are settled, with 48 relays at a round trip of 60 ms, in `link_manager/guards/tests.rs` (virtual time):

| start | settled after |
| --- | --- |
| no earlier link | 210 ms |
| dead links, and a fixed wait of 3 s | 3,140 ms |
| dead links, and 19 of the first 25 relays' waits of twice the old link's handshake time and 200 ms | 420 ms |
| **dead links that have been silent for 15 s, and that wait at all but six relays** | 520 ms |
| **dead links that the restarted machine resets** | 210 ms |
| **dead links that spoke a second ago, and are not reset** | 12 to 15 s |

A fixed wait must cover a twin on a satellite link, so every office would pay for the slowest. The relay has timed the old link's
handshake already, and it needs no timer: it names the wait in its answer.

The third row landed first, and it was wrong. The simulator's explorer started a twin beside an office with a backlog on 400 kbit/s, whose answer
sat behind seconds of queue. The twin served and sent shares before the proof came. A handshake's time says nothing of a link under load.

What does tell a loaded link from a dead one is that it has spoken lately. But a busy office on a thin uplink is heard on only some of its links:
at 400 kbit/s, shares of 11 KB reach about 68 of 240 in 15 s, which is 7 of the first 25 and barely more than the jammers. So once the first relays
are not plainly empty, every relay is heard. The price is the last row, which no real machine meets: it either keeps its address or needs longer to boot.

Two other ways were dropped on paper:

- **Withhold the first pong until the old link has answered.** It needs no new frame. But dialling ramps up on pongs, so each round would
  pay the wait, and every first round-trip sample would be wrong.
- **Serve on any 13 vacancies.** The nearest relays answer first, and they may be ones that the original cannot reach. So the set is fixed
  as the first 25 to link, and 19 must be empty. Six jammers can then neither stall it nor hide a twin that is on half of them.

## Silence can be wrong

An original that is cut off, or idle behind other people's traffic, answers late. So the design cannot rest on the first question
alone. A relay keeps up to four links for an office and routes to the last that claimed to serve. When that one withdraws, the route
falls back with no redial. Every `Hello` of a serving office carries a nonce, so two that serve find each other.

Both must then reach the same verdict. Comparing ages fails: each reads the other's age a round trip late, so two of nearly the same
age could both yield or both stay. Each therefore fixes once when it began to serve, in network time, and the pair (that time, its
incarnation) is a total order whether or not the clocks are right.

"The later start wins" would suit a replaced machine whose old self comes back after a week. "The earlier wins" suits a slow original.
The rule is the earlier, but 60 s with no word from any relay resets it, which gives both.

## What a jammer can try

| try | answer | tested |
| --- | --- | --- |
| Hand an office its own question, then its own answer. | A proof names its incarnation. | yes |
| Replay the dead original's proofs. | A proof counts for 15 s from when its nonce was drawn, not from when it arrives. | yes |
| Have later nonces signed while the original lives. | Nonces derive from the secret key. The office's seeded generator is predictable. | no |
| Forge a question, so that the original warns of a twin. | The original asks in return, and warns only on a proof. | yes |

A first draft answered every question with a question. Among three copies that never ends, since each overhears answers meant for
another. A question is now returned only when it came without a proof.

## What remains

A copy that served before it yielded may hold mail, and peers may have taken up with it. The original needs no restart, since a living incarnation retakes its place in the order.
