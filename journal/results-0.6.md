# Results of 0.6

**Most targets for speed are missed.** Mail now moves through large outages, a crowded hub reads all its mail, and the network has carried 20 million messages an hour through a zone's loss, though with long stalls.
In runs of 40 s the mission is no quicker than in 0.5, and takes 11 to 13% more CPU.

A dagger (†) marks a figure from an earlier build than that of [the mission's last runs](#the-mission-in-three-versions). The linked page has its commit and its runs. The column for 0.5 has the figure from which the target was set, mostly on other machines,
so only [the runs in turn](#the-last-runs) compare versions closely.

## Outages

† Real processes played [one seed](#outages-on-real-processes), with outages of 80 s. The simulator played 30, with outages of 20 s. The targets speak of five minutes, which real processes played only [before the last fixes](figures-outages.md#at-698576f0).

| measure | 0.5 | target | result | verdict | cause |
| --- | --- | --- | --- | --- | --- |
| Mail that fails or is never read | Some, after 120 s | none | none | Met | [Rescues](rescues.md) |
| 2, 4 or 6 of 12 operators out: longest stall of small pairs; of others, s | 120, and no mail moves with 5 out | 5; 10 | 3.5; 2.8. Simulated: 4.6; 6.8 | Met | [The anchor](anchor.md) |
| A region out | until it returns | the same | 0.7; 1.4. Simulated: 4.5; 4.5 | Met | [Rescues](rescues.md) |
| Half of all relays out | no mail moves | the same | 2.4; 4.0. Simulated: 5.8; 5.8 | **Missed** on 1 simulated seed | [Satellite links](figures-outages.md#at-7777bc0c) |
| A country reaches four operators | 27 to 121, and some fails | the same | 2.8; 2.3. Simulated: 6.0; 8.6 | **Missed** on 4 | [Satellite links, and plans of 2.9 times the message](figures-outages.md#what-a-link-rules-out) |
| p99 over the survivors', after 10 s | | 1.15 | 1.06 at most. Simulated: 2.37 | **Missed** in 3 of 180 simulated runs | [One or two slow messages, not traced](figures-outages.md#at-7777bc0c) |
| From the return of too few relays until mail moves, s | | 5 | 6.4. Simulated: 10.2 | **Missed**, and on 14 simulated seeds | [Dials by satellite, and backlogs](figures-outages.md#what-a-link-rules-out) |

## The hub

| measure | 0.5 | target | result | verdict | cause |
| --- | --- | --- | --- | --- | --- |
| Offered five times its best by 3,000 senders: rate over its best | 0.4 to 0.5 | 0.9, within `memory_mb` | 0.87; 0.35; 1.0, with notes † | **Missed** | [The estimate of the downlink](crowded-hub.md#the-stall) |
| `hub-part`: p99 over the floor | over 100 | 1.5 | 64; 27; 34, and all is read † | **Missed** | [The network needs 36 cores of 32](crowded-hub.md#what-binds-in-hub-part) |
| A hub's CPU over that before the work on it: the mission's sizes; 4 KB | 1; 1 | 0.43; 0.42 | 0.93; 0.69 † | **Missed** | [Wake-ups](hub-wake-ups.md) |
| A roll call: p99 over the floor | 3.1 to 3.8 | 1.8 | 2.61; 2.73; 2.73 †, as before the work on the hub | **Missed** | [Its shares fill the link](crowded-hub.md#the-targets) |
| The mission on one disk: p99 over the floor | 1.5 to 11 | 1.45 in every run | 9.7; 4.6; 4.2 † | **Missed** | [Syncs](syncs.md) |
| The same: syncs a message | 20 | 9 | 14.7; 16.9; 16.3 † | **Missed** | [Four confirmed steps take 11](syncs.md) |
| The network's CPU over `baseline`'s | 1.5 | 0.9 | 1.64; 1.64; 1.60 | **Missed** | [A flat profile, and too many frames](hub-wake-ups.md#the-whole-network) |
| 20 senders to one, over NATS | 1.46 | 3 | 1.03 on 10 cores, before any work on speed † | **Missed**, and not run again | [3 is at the roofline](readers-and-backups.md#twenty-senders-to-one-beside-nats) |

## Members

All are †, and one run each unless several are listed.

| measure | 0.4 or 0.5 | target | result | verdict | cause |
| --- | --- | --- | --- | --- | --- |
| The leader is killed: longest wait to `accepted`, s | 8.7 | 1 | 0.31 | Met | [The run](zone-outage-at-scale.md#the-leader-fails) |
| It falls silent | | 1 | 1.70 | **Missed** | [Finding it takes 0.6 s, and the tail is unexplained](zone-outage-at-scale.md#the-leader-fails) |
| Two of three members, over three | 0.3 | 0.6 | 0.52 | **Missed** | [Trims of the heap, since limited](zone-outage-at-scale.md#members-that-add-up) |
| Six over three | 0.75 to 1.25 | 1.8 | 1.24, or 1.99 with `tolerate 1` | **Missed** by default | [A third copy fills the network](zone-outage-at-scale.md#members-that-add-up) |
| Twelve over three | 2.3 | 3.2 | 2.53 | **Missed** | [The same](zone-outage-at-scale.md#members-that-add-up) |
| Three zones 20 ms apart: p50 to `accepted`, ms | 86 | 45 | 61 to 65, and over 100 under load | **Missed** | [A copy and the log take 50](members-add-up.md#rounds) |
| Three members over NATS with three replicas | not run | 2 | 2.14 | Met, by less than the search's step | [The run](#three-members-beside-nats) |
| 20 million an hour while a zone is lost: breaches; unread | a growing backlog | 0; 0 | 0; 0 in each run | Met | [The runs](zone-outage-at-scale.md#the-ten-minutes) |
| The same: longest stall, s | | 10 | 21; 127 | **Missed** | [A jam on full processors](zone-outage-at-scale.md#the-jam) |
| The same: p99 over the floor in each minute | | 1.5 | 2.1 to 20; 1.9 to 148 | **Missed** | [The jam, and commits between zones](zone-outage-at-scale.md#the-ten-minutes) |

## A field office

| measure | 0.5 | target | result | verdict | cause |
| --- | --- | --- | --- | --- | --- |
| The mission: p99 over the floor | 1.37 | 1.2 | 1.43; 1.40; 1.45 in 40 s. A simulated hour of 62 offices: 1.22 to 1.23 † | **Missed** | [Files between offices that seldom write](figures-field.md#the-slowest-hundredth) |
| p50 over the floor | 2.13 | 1.7 | 2.29; 2.36; 2.35. Simulated: 1.48 to 2.06 † | **Missed** | [Detours](figures-field.md#the-median) |
| Uplink bytes a byte | 1.68 | 1.65 | 1.68; 1.69; 1.67. Simulated: 1.67 to 1.68 † | **Missed** | [Stock, and the price of frames](figures-field.md#bytes) |
| A lone note: bytes a byte | 4.4 in shares, and 4.65 in all | 4.0 | unchanged † | **Missed** | [The tag, TLS and TCP](share-headers.md) |
| An idle office's bytes, over 0.5's | 1 | 0.4 | 0.38 † | Met | [Rest](rest.md) |

The first three targets are for the steady state at full size, which was not run.

## The last runs

Each of two sets had a virtual AMD EPYC machine of 32 cores and 128 GiB to itself, with no warm-up. No run was repeated or left out.

    cargo build --release --workspace --bins --config 'profile.release.lto="off"' --config profile.release.codegen-units=16

### The mission in three versions

    workloads/measure.py mission --seed N --seconds 40 --drain-s 25 --scratch /dev/shm --lab VERSION/target/release/splitmesh-lab

Seeds 80601 to 80603 had a turn each, and each turn began with another version. **Time ran out before 0.5's third run.** 0.6 is the code of 67760203 without ec3adfd1, a change of six lines to receipts for revocations.
0.5's lab was given `key_ahead: false`, its product's default. All labs declare the links' rates. Every run read all of its 22,301, 22,408 or 22,335 messages, with no breach in the tenth that the taps kept.

| 3,000 offices and 600 relays | `baseline`, 40e1f5a | 0.5, 43a7aa94 | 0.6 |
| --- | --- | --- | --- |
| p99 over the floor, in the second half | 1.580; 1.441; 1.612 | 1.417; 1.397 | 1.428; 1.400; 1.453 |
| the same, ms | 1,637; 1,530; 1,837 | 1,469; 1,483 | 1,480; 1,487; 1,655 |
| p50 over the floor, in the second half | 2.378; 2.317; 2.417 | 2.281; 2.291 | 2.288; 2.360; 2.351 |
| the same, ms | 193; 187; 201 | 186; 185 | 186; 190; 195 |
| p99 over the floor, in the whole run | 1.57; 1.46; 1.58 | 1.44; 1.40 | 1.43; 1.40; 1.40 |
| longest stall, s | 4.4; 4.1; 4.6 | 2.4; 3.0 | 2.4; 3.1; 4.6 |
| p99 to `accepted`, ms | 13; 16; 6 | 35; 18 | 26; 67; 19 |
| uplink bytes a byte | 1.677; 1.679; 1.657 | 1.668; 1.674 | 1.683; 1.690; 1.673 |
| CPU a message, ms | 26.5; 24.9; 24.4 | 38.4; 36.7 | 43.5; 40.8; 39.1 |
| the hub's CPU for each of its messages, µs | 4,643; 4,242; 4,398 | 8,092; 7,861 | 8,045; 6,640; 7,515 |
| syncs a message | not counted | not counted | 21.4; 21.3; 21.3 |
| a field office's peak memory, MB | 24.6; 23.5; 23.8 | 35.8; 35.3 | 41.4; 40.2; 41.1 |
| a hub's | 90; 86; 83 | 100; 94 | 109; 112; 111 |

In both pairs 0.6 is a little worse than 0.5: by under 1% in p99, up to 3% in p50, and 1% in bytes. **Its CPU is 13% and 11% higher,** which we did not trace.
Stock needs minutes of history, so 40 s cannot show its gain.

### Outages on real processes

The build is 2c8989fc with the changes of [a crowded hub](crowded-hub.md) and of [stock](figures-field.md). Seven outages and six controls ran side by side. Relays were killed, or blocked for the country. No mail was lost.

    workloads/outages.py --seed 66000 --seeds 1 --jobs 13 --seconds 120 --scratch /dev/shm

| out | small stall, s | other stall, s | the control's two | p99 over the control's |
| --- | --- | --- | --- | --- |
| 2 operators | 2.69 | 1.44 | 0.88; 0.65 | 1.02 |
| 4 operators | 3.50 | 2.53 | 0.65; 0.74 | 1.06 |
| 6 operators | 3.12 | 2.84 | 0.89; 1.32 | 1.00 |
| a region | 0.69 | 1.35 | 0.68; 1.30 | 1.00 |
| half of all relays | 2.37 | 3.98 | 0.65; 0.97 | 1.00 |
| a country blocked | 2.77 | 2.30 | 0.67; 2.32 | 0.98 |

After too few relays, every office had moved some mail within 3.18 s. The last pair took **6.39 s**, and 1.7% of pairs were late.

### Three members beside NATS

The same build and machine, with all folders on one ext4 disk. Both systems sync every write.

    bench/beside-nats/beside_nats.py --splitmesh target/release/splitmesh --case members --runs 1 --no-default-sync

From 20 senders, splitmesh held 2,479 a second with p99 under 500 ms, and NATS 2.15.1 held 1,156. This is one run, in which splitmesh went first. The search moves in steps of 10%, and one more for NATS would make the ratio 1.95.
