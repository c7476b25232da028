# Muting a flood, and whom to blame for a bad tag

**Decision.** A useless frame counts against its own lane. An office is muted at every relay only for bytes that the six busiest relays
cannot account for. An operator is charged with a bad tag only on a lane that is wholly its own, from a sender that is known to hold the right key.

## The problem

A stolen office that sent 10 Mbit/s of junk to an 8 Mbit/s one held honest mail for 71 s. The relays' fair queues do not help, since the
queue that matters is the access link's, past all 240 of them. Only the recipient can tell junk from mail, and only relays can drop it in time.

The trap is that `from` is a relay's word. Any relay can invent a frame in any name, replay a real one with its good tag, or hand either
to an honest relay as the first hop of a lane.

## Options

Measured in `link_manager/guards/tests.rs`: 48 real relays in virtual time, and 50 MB of junk over 40 s.

| rule | junk that arrives | six jammers forging or replaying a friend's frames |
| --- | --- | --- |
| no mutes | 49.9 MB | |
| mute a source everywhere once 1 MiB has come in its name | not measured | The friend is cut off: 0 of 84 frames on honest lanes arrive. |
| leave out the six busiest relays; 1 MiB again after each mute | 8.4 MB, on the first pattern that failed the test | All 84 arrive. |
| **the same, but 256 KiB once a mute has just ended** | 0.6 to 3.1 MB over eight patterns of lanes and tags | All 84 arrive. |

The first design counted lanes, not bytes: junk on seven disjoint lanes proves that one honest lane carried it. That is sound for bad tags. It
is not for frames that are merely useless, since an honest sender has a few of those on every lane, and jammers could supply the volume. Counting
bytes by relay and discounting the six largest holds for both kinds, so one tally serves.

Counting by lane and forgetting when the table was full had a hole too. A source that sends tiny frames over 4,096 two-relay lanes empties the
table before it reaches a flood. The tally is by relay, which the roster bounds.

The first mute is short, because a recipient that has just restarted gets honest but stale shares. The table was measured with 2 s, doubling. On
400 kbit/s the simulator then showed a flood still arriving after 25 s: each mute ended before its queue had drained, and each gap built it again. It is now 8 s,
and eight times longer each time. No honest office was muted in 750 of the explorer's seeds without a thief.

With the downlink's rate unknown, a flood was 1 MiB in 20 s, which 400 kbit/s cannot deliver, so such a link was never protected. The measure is now the
busiest second that the link has shown. A burst cannot pass that, and anything that fills the link for longer does.

Passing a mute back to the lane's first relay would spare the relays' own links. It was left out: the last relay could then silence any sender at any
first relay, and relays' links are not the thin ones.

## What remains

- A source that keeps to six first relays is muted lane by lane. With good tags, each lane lets a quarter of a flood through in 20 s.
- Junk is seen only when it arrives. Behind a first window of honest mail on 400 kbit/s that takes 8 s, and the queue that it has built by then must still drain.
- A jammer can ignore a mute on its own link. Closing the link gains little, since it is dialled again within seconds, and the jammer knows the office's address.

## Blame

`bad_shares_total` charged the relay that delivered the frame. In the same tests:

| event | charged before | charged now |
| --- | --- | --- |
| One jammer misroutes through its neighbours, and forges two frames. | 9 frames, over 4 operators | 4, all to its own |
| A sender has not heard of the recipient's new key. | 96, over all 12 | none |
| A succeeded office's last frames arrive. | 40, over all 12 | none |

No bad tag is proof, because a stolen office can send one through an honest relay. The docs say so.
