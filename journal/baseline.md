# The baseline

The tag `baseline` is commit `40e1f5ac4f14b5ace18a7b3402bfe10e6787c7cf`, the first at which both of these were seen to
hold: `cargo run --release -- demo` ran the main job (8 messages intact, 4.7 s in all), and a 60-office mission with an
outage was delivered whole with no breach. Later versions are measured against it.

All runs were on one 32-core AMD EPYC virtual machine with 125 GB and one ext4 disk. **It was busy with compilers
throughout** (load average about 55 before each run), so waits and CPU are upper bounds. Bytes and memory depend on
that much less. To compare fairly, run the tag and the later commit by turns on a quiet machine.

```sh
workloads/mission.py W --seed 16000 --offices 60 --relays 600 --seconds 60 --outage
splitmesh-lab run W --out R
workloads/mission.py W --seed 2314 --seconds 60
splitmesh-lab run W --out R --drain-s 60
```

| | 60 offices, outage | 3,000 offices |
| --- | --- | --- |
| messages read | 681 of 681 | 33,186 of 33,186 |
| breaches, from the taps | none | none |
| p50 (floor) | 164 ms (73.9), 2.23 × | 8,014 ms (81.3) |
| p99 (floor) | 1,359 ms (1,072), 1.27 × | 54,735 ms (999) |
| p99.9 (floor) | 3,609 ms (2,422) | 76,291 ms (2,335) |
| to `accepted`, p50 and p99 | 4.9 and 19.7 ms | 1,750 and 22,921 ms |
| uplink bytes per message byte | 1.71 | 1.84 |
| CPU a message, with shaping | 46.9 ms | 26.5 ms |
| peak memory: field office, hub, relay | 23.7, 32.2, 13.8 MB | 30.9, 478, 28.0 MB |
| frames jammed | 580 | 42,777 |
| time to come up | 9.8 s | 83 s |

With 681 messages, p99 rests on seven of them. A few commits earlier, before `demo` existed, seed 30551 gave 708 of 708
with p50 at 2.68 × and p99 at 1.97 × the floor.

## What the full-scale run showed

The machine was saturated for the first 40 s, with a tenth to a third of its CPU going to other work, and a backlog
built up. Messages due in the last 4 s had a p50 of 306 ms, and of 6 ms to `accepted`. So the waits above measure an
overloaded machine, and show that the promises held on it. Two things were the system's own:

- Headquarters was offered 110 messages a second and read under 25 a second for the first 30 s. From 72 s to 93 s,
  with the traffic over, it read 16 to 95 a second, although its reader had managed 399 earlier.
- Headquarters peaked at 478 MB on a budget of 256 MB.

## On a quiet machine

The 54.7 s above was the machine. Run by turns with a later commit and nothing else, the baseline's p99 was 1.49 to 1.51 times the floor
(`docs/performance.md`). So the work since has barely moved the headline. The choices that set it were made before the first line ran, and
each was then measured against its rival: [first-contact.md](first-contact.md), [link-choice.md](link-choice.md), [uplink.md](uplink.md) and
[width.md](width.md). What the later work bought is behaviour under overload and faults: [grants.md](grants.md), [simulator.md](simulator.md).
