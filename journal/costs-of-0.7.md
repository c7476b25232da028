# What 0.7's fixes cost

0.6.0 (b67e1643) and 0.7 (b0251637) ran in turn, 0.6.0 first, on a quiet virtual AMD EPYC of 32 cores. No run is left out.
Folders were in memory, so **nothing here shows what the added syncs and parity cost on a disk.** [Two earlier measurements](true-answers.md#what-they-cost) had only some of the fixes.

    CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16 cargo build --release -p splitmesh -p splitmesh-lab

## The mission

    workloads/measure.py mission --seed N --seconds 40 --drain-s 25 --scratch /dev/shm

3,000 offices and 600 relays, with seeds 81004 to 81006. Every run read all of its 22,276, 22,288 or 22,045 messages, with no breach. The taps kept a tenth of them.
Each version was judged by its own lab. Waits over the floor are those of a run's second half.

| | 0.6.0 | 0.7 |
| --- | --- | --- |
| p99 over the floor | 1.411; 1.382; 1.443 | 1.409; 1.400; 1.455 |
| the same, ms | 1,711; 1,618; 1,494 | 1,708; 1,640; 1,507 |
| p50 over the floor | 2.162; 2.081; 2.345 | 2.157; 2.094; 2.358 |
| the same, ms | 171; 170; 188 | 171; 171; 189 |
| longest stall, s | 2.6; 2.9; 3.0 | 2.6; 2.9; 3.0 |
| p50 to `accepted`, ms | 2.44; 2.34; 2.57 | **2.59; 3.16; 2.99** |
| p99 to `accepted`, ms | 25.1; 13.4; 15.6 | 16.0; 16.1; 15.8 |
| uplink bytes a byte | 1.679; 1.687; 1.690 | 1.680; 1.688; 1.691 |
| CPU a message, ms | 39.3; 38.2; 35.5 | 38.3; 39.8; 37.1 |
| a hub's CPU a message, ms | 7.18; 7.15; 6.37 | 7.04; 7.20; 6.73 |
| syncs a message | 21.5; 22.0; 21.5 | **23.5; 23.9; 23.3** |
| a field office's peak memory, MB | 41.2; 41.4; 41.3 | **43.9; 43.8; 44.0** |
| a relay's | 37.5; 40.1; 37.4 | 37.5; 40.5; 37.7 |
| a hub's | 113; 113; 104 | **120; 116; 107** |

Waits until read are within 1.4%. Syncs are 8 to 9% more, and an office takes 3 to 6% more memory. CPU is 4% higher in two pairs, and 3% lower in the one with the machine's first run.

### After the last fixes

Two later commits of 0.7 ran in turn with 0.6.0 in the same way, but on hosts that were unevenly quiet. Every run read all of its messages, with no breach.

23df66ef, with seeds 82001 to 82003, of 22,091, 22,350 and 21,930 messages:

| | 0.6.0 | 0.7 |
| --- | --- | --- |
| p99, ms | 1,592; 1,455; 1,517 | 1,569; 1,456; 1,520 |
| p50, ms | 176; 171; 184 | 174; 172; 185 |
| longest stall, s | 3.63; 5.20; 1.82 | 3.59; 5.18; 1.82 |
| uplink bytes a byte | 1.693; 1.683; 1.685 | 1.695; 1.684; 1.686 |
| CPU a message, ms | 41.1; 38.6; 36.9 | 40.9; 40.0; 39.5 |
| syncs a message | 21.4; 21.2; 21.6 | **23.4; 23.1; 23.5** |
| a field office's peak memory, MB | 40.9; 41.9; 42.6 | **43.1; 44.0; 44.5** |
| a hub's | 108; 115; 109 | **114; 119; 113** |

bdaa043e, with seeds 83001 to 83003, of 22,167, 22,237 and 22,082 messages:

| | 0.6.0 | 0.7 |
| --- | --- | --- |
| the cores' wait for the host, s in all | 331; 138; 156 | 140; 10; 173 |
| p99 over the floor | 1.537; 1.455; 1.489 | 1.465; 1.396; 1.489 |
| the same, ms | 1,555; 1,507; 1,752 | 1,481; 1,446; 1,753 |
| p50 over the floor | 2.684; 2.244; 2.307 | 2.436; 2.065; 2.327 |
| the same, ms | 213; 188; 192 | 193; 173; 193 |
| longest stall, s | 3.23; 3.12; 3.38 | 3.03; 3.09; 3.37 |
| p50 to `accepted`, ms | 14.6; 4.57; 4.56 | 4.79; 2.58; 5.32 |
| p99 to `accepted`, ms | 156; 50.3; 44.0 | 59.4; 18.2; 59.8 |
| uplink bytes a byte | 1.678; 1.687; 1.676 | 1.679; 1.688; 1.677 |
| CPU a message, ms | 43.1; 40.9; 41.4 | 42.4; 39.2; 42.7 |
| a hub's CPU a message, ms | 5.68; 6.83; 6.87 | 6.85; 7.22; 6.85 |
| syncs a message | 20.7; 20.9; 21.5 | **23.4; 23.2; 23.5** |
| a field office's peak memory, MB | 41.9; 42.4; 40.8 | **42.7; 43.4; 43.7** |
| a relay's | 37.6; 37.7; 37.3 | 37.7; 37.8; 37.6 |
| a hub's | 127; 108; 111 | 119; 110; 119 |

0.7's shorter waits in the first two pairs are no gain: 0.6.0 had the busier host. In the third, where the host was about as busy for both, waits until read are within 1%.
**p99 to `accepted` missed its target of 50 ms in two runs of each version.** 0.7's one quiet run had 18 ms.

The later fixes add no cost that shows through this noise. Syncs are 9 to 13% more than 0.6.0's, while 0.7's own count is as before. A field office takes 2 to 7% more memory, and CPU is from 4% lower to 7% higher.
The saturated hub was not run again.

## A saturated hub

The real program, with 120 relays. Twenty senders offer a hub 40,000 notes of 4 KB a second for 10 s. Each note that is read is checked for its bytes and order, but there is no drain and no check of secrecy.
`bench/beside-nats/beside_nats.py` has no such case, so a script imported it and called this, with `load` its built generator. Peak memory is the hub's `VmHWM` at the end.

    Bench(program, None, load, Path("/dev/shm"), Case(20, (0, 0, 0), size=4096, members=M), None).trial("splitmesh", seed, 40000, 10, 0)

Seeds 81014 to 81016, each after a run of the mission:

| | 0.6.0 | 0.7 |
| --- | --- | --- |
| one machine: read a second | 19,038; 19,879; 20,295 | 18,461; 21,297; 20,049 |
| its CPU a message, µs | 291; 274; 269 | 307; 272; 291 |
| its peak memory, MiB | 249; 216; 245 | 263; 251; 257 |
| three members: read a second | 2,140; 1,050; 1,562 | 1,126; 1,424; 1,020 |
| their CPU a message read, ms | 4.9; 8.7; 6.4 | 9.4; 6.9; 10.2 |
| the highest peak memory, MiB | 218; 242; 199 | 228; 256; 250 |

The members' median was 28% lower, among runs that vary twofold. So five more pairs ran on a fresh machine of the same kind, with seeds 81017 to 81021:

| | 0.6.0 | 0.7 |
| --- | --- | --- |
| one machine: read a second | 20,939; 18,801; 23,981; 23,604; 24,137 | 22,191; 24,769; 23,690; 24,961; 22,075 |
| its CPU a message, µs | 262; 286; 234; 235; 233 | 258; 229; 223; 216; 263 |
| its peak memory, MiB | 222; 248; 208; 213; 232 | 243; 237; 201; 213; 271 |
| three members: read a second | 3,419; 1,313; 798; 834; 948 | 2,817; 2,655; 998; 1,250; 1,254 |
| their CPU a message read, ms | 3.0; 7.3; 12.5; 11.9; 10.6 | 3.6; 4.0; 10.3; 8.2; 8.3 |
| the highest peak memory, MiB | 225; 225; 215; 219; 215 | 233; 220; 229; 242; 240 |
| both trials, with starting and stopping their networks, s | 31.7; 31.3; 32.0; 34.3; 34.0 | **38.9; 39.5; 36.2; 40.2; 35.6** |

We expected a cost from AES-256-GCM-SIV on links, the members' parity file and one more hash of each body. None shows in the rates, though this much noise could hide one.
Over all eight runs, the median went from 20,617 to 22,133 a second on one machine, and from 1,182 to 1,252 with members. The earlier loss of 18% did not repeat.

Two things were not traced:

- **In both versions, three members under this overload read about 6% of what one machine does.** We did not look for the highest rate that they hold with such notes.
- **0.7 takes about 7 s longer outside the timed 20 s,** by the medians. That part starts and stops a network four times, and warms up twice.
