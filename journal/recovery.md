# Getting links back

## The problem

[On many machines](many-machines.md), waits outlasted power cuts and partitions by minutes, and offices ended with up to 430 links
where they want 240. The simulator showed little of that, for two reasons: a killed node closed its connections, and TCP resent
the moment that a cut healed. `sim --power-cuts --tcp-backoff` removes both kindnesses, and `variants.py power-cuts` and
`partitions` play faults like the real ones. Both spare the six jammers, so an office that loses every honest relay still has links.

## What was wrong

| cause | change |
| --- | --- |
| A relay that lost power resets a link only when it is used. A recipient found its dead links by idle pings, one in 3 s, and was deaf meanwhile. | A reset ping starts the same [search](outage.md#finding-dead-relays-together) as a silent one. |
| Each closed link counted as a failed dial, so losing an operator's 20 gave the longest pause at once: 8 or 20 s. | The pause is a quarter of the time since the loss. One slot is tried, and the rest when it answers. |
| A link that was used during a cut stays silent until TCP next resends, which can take as long again as the cut. | Silent links are replaced once a new one works. An office that is cut off pings almost nothing, so that its links stay usable. |
| An office with few links walked past every lost slot, and all those dials succeeded when the fault ended. | A relay that was live keeps its place for 40 s. Dials that hang count against the window. |
| Spare links did close, but after 2 minutes or more, and while peers still planned on them. | They leave the report after 15 s, peers are told, and they close 30 s later. |
| A relay that dropped its links each second was dialled again each time. Six cost an idle office 85 kbit/s. | A link that ends within 10 s doubles the pause. Six now cost under 1 kbit/s. |

The pauses between a sender's probes of an unreachable peer were a suspect, and were not changed: a returning office greets its peers.

## Results

Simulated, with `sim --seed 1 --power-cuts --tcp-backoff`, on `--seed 704 --offices 150 --load 2`. "Before" is `22399e3`.
Each is one run. A cut lasts 10 to 15 s and a power cut 4 s, so no design can bring p99 much below those.

| workload | commit | p90 s | p99 s | longest s | uplink bytes |
| --- | --- | --- | --- | --- | --- |
| `power-cuts --seconds 130` | before | 3.9 | 11.4 | 32.8 | 2.39 |
| | `f84f237` | 2.6 | 5.8 | 13.7 | 2.18 |
| | `ff4dd96` | 2.8 | 5.9 | 13.7 | 2.12 |
| | **`71d89a2`** | 2.7 | 5.9 | 13.7 | 2.18 |
| `partitions --seconds 150` | before | 12.3 | 21.0 | 27.5 | 2.53 |
| | `f84f237` | 10.0 | 16.8 | 41.1 | 2.22 |
| | `ff4dd96` | 10.9 | 19.4 | 25.8 | 2.09 |
| | **`71d89a2`** | 9.8 | 16.8 | 23.8 | 2.14 |

The last two commits were made after looking at this seed. The wait of 41 s was a message keyed on the first 49 links to return,
0.3 s before there were 187. `ff4dd96` waits for most links, which put off every message. `71d89a2` waits for 120, or for 2 s. On
`partitions --seed 60 --offices 40 --load 3` the three are not so ordered: p99 was 19.1, 18.6 and 18.9 s, and the longest 23.2,
22.1 and 27.8 s, against 20.8 and 26.8 s for the released code.

On real processes, every relay but the jammers was killed for 4 s, twice (`plain --seed 613 --offices 150 --load 2 --seconds 50`,
12 shared cores). p99 went from 10.8 s to 9.7 s at `6857dbb`, and the mean from 2.1 s to 1.7 s. The lab's kills close their
connections, so this shows only the shorter pauses. The runs on many machines have not been repeated, and the simulator's 11 s is
far from their 109 s, so it does not show that all of that is cured.

## What was tried and dropped

Neither of these was committed.

- **Replacing every silent link as soon as one new link works.** After one operator's outage that cost each office 20 handshakes
  for links that TCP was about to bring back, and uplink bytes went from 1.697 to 1.732. It also threw away shares that were only queued
  on a thin uplink: 94 of 1,250 were sent again. Now links are replaced only when messages are stuck or a third are lost.
- **Dialling every lost slot at a quarter of its age.** With all relays down, a hub dialled about 1,000 times a second.

## What remains

- After every relay is cut off, an office with stuck messages can still open 500 links or more. Stand-ins go within a minute, and
  those opened for a repair within 3. Telling peers so costs up to 100 KB at the busiest office, once.
- Links between relays still wait for TCP after a cut.
- The simulator charges nothing for a dial that is refused or never answered.
