# Proof of a flood

**Decision.** Each ack carries a token that shares repeat. An office is muted everywhere only for well-tagged shares that no token, grant or first window explains, less what six relays carried.

## The problem

[The old rule](floods.md) gave each sender an allowance for waste, and left out six relays only from what came after it. So one jammer's twelve replays a second used up the allowance, and
the honest sender's own spares then had it muted: 2 MB took 600 s. Meanwhile a stolen office that sent valid messages was never muted. Its flood waits in a queue, arrives at the link's rate, and
earns new credit as it does.

## Options

| option | why not |
| --- | --- |
| Count bytes against all that was ever allowed | Lost shares and unused windows add up, so a thief can save. A flood in a queue still passes. |
| Repeat the ack's count in each share | It can be guessed, and costs two bytes a frame. |
| A new token in every ack | A thief would get a window for each ack. |
| **A token that changes once it has come back** | Kept. All that bears it left before its sender could hear of any of it. It fits in the body's first byte, so it costs nothing. |

Only shares that were of use count against a token, so replays take nothing from it. Once the rest passes what the sender has earned, it is counted by relay from nothing, against the whole of what an honest sender
could have sent. The verdict therefore rests on no counter that a jammer can have moved.

## What we got wrong

| guess | what happened | now |
| --- | --- | --- |
| One bound can serve all unexplained shares. | What an office had earned excused a thief's tokenless flood: honest mail waited up to 113 s on 400 kbit/s. | Shares with no token have their own bound, in bytes and in transfers. |
| Any start may have inherited credit. | With the rate unknown that excused 87 MB. | Only after an earlier start, and for a minute from when the sender first hears this one. |
| A first window is bounded by the present rate. | The sender had gone by an earlier, higher guess. Twelve of 1,600 wide seeds muted an honest office. | By the highest rate of the last ten to twenty minutes, and the longest round trip. |
| Lanes that carry junk can be muted for 20 s. | On a thin link the next evidence lay behind a queue longer than that. | From 64 s, once no six relays account for it. An unknown kind is dropped at every relay. |

## What remains

An honest stranger may send 448 KiB before it hears anything, so a thief may too. On 400 kbit/s that takes 9 s to arrive, and a thief that sends five times the link has by then queued 45 s more. Nine of 150 wide isolation
seeds pass their bound so. Junk must also cross each lane once, where the old rule muted its source everywhere.

| option | why not |
| --- | --- |
| The downlink's rate in the office's card | The cure. It changes the roster's format, and so every relay. |
| A smaller first window for all | It adds a round trip to large first messages, which set the mission's p99. Not measured. |
| The sender declares what it sent before it heard | A thief declares the most. It would pass the simulator's thief, who speaks beside an honest office, and no real one. |
