# Figures of version 0.4, against 0.3 and `baseline`

0.3 is `0be0663`, and `baseline` is `40e1f5a`, built without link-time optimisation. 0.4 is `b10265c` unless a row says `1aede76`. Machines were virtual, with AMD EPYC cores, and each run of a
row had a machine of 8 cores to itself. Each cell is three seeds, the same for every version: 4101 to 4103, or 4151 to 4153. Cases with the mission's traffic had 600 offices.

| case | measure | `baseline` | 0.3 | 0.4 |
| --- | --- | --- | --- | --- |
| `hub-restart` (one workload) | p99 over the floor | not run | 14.5, and in three more runs 584, 2,225 and 349 unread | 1.60, 1.65, 1.62; 1.52 at `1aede76` |
| `operator-crash` (`1aede76`) | added to the median, ms | 1,254, 121, 402 | 489, 23, 103 | 23, 14, 16 |
| `outages` | p99 over the calm run | not run | 1.39, 1.40, 1.17 | 1.07, 1.08, 1.13 |
| `long-bursts` | p99 over the ideal sender | 1.21, 1.17, 1.15 | 1.12, 1.12, 1.10 | 1.07, 1.10, 1.11 |
| `bulletins` | the same | 1.13, 1.09, 1.16 | 1.07, 1.04, 1.06 | 1.04, 1.09, 1.06 |
| `field-links` | the same | 1.00, 1.00, 1.06 | 0.98, 0.98, 0.98 | 0.98, 0.95, 0.97 |
| `pair-bursts` | p99 over the floor | not run | 1.81, 1.85, 1.77 | 1.73, 1.78, 1.80 |
| `queued-notes` | the same; bytes a byte | not run | 1.63, 1.60, 1.61; 1.57 to 1.60 | 1.59, 1.58, 1.59; 1.61 |
| `one-pair` (`1aede76`) | p50, ms | 17, 26, 31 | 17.7, 16.5, 16.9 | 17.0, 17.7, 17.7; on other machines and seeds at `b10265c`, 9.4, 13, 22 |

At `1aede76`, `bulletins` gave 1.16, **2.10** and 1.04. The same seeds on three other machines gave 1.06, 1.04 and 1.04, so we take the 2.10 for a machine that stalled. We did not prove it.

## On 32 machines, with 3,000 offices

| run | 0.3 | 0.4 |
| --- | --- | --- |
| the mission, 15 minutes: p99, p50, bytes | 1.336, 1.95, 1.698 ([another seed and day](figures-0.3.md)) | 1.339, 2.02, **1.748** (seed 4121) |
| the mission, 180 s, seed 4111, the same machines | 1.348, 2.16, 1.720 | 1.364, 2.18, **1.752** at `1aede76`; 1.346, 2.29, 1.704 at `2a5a148`, without link-time optimisation |
| `operator-crash`, 45 s, seed 4134 | not run | 15 ms added, and p99 1.05 times the calm run |
| `roll-call`, seed 4132 | 2.32, all read | **4,487 unread**; seeds 4131 and 4133, 4,186 and 4,581 |

One machine with 600 offices gives 1.68 to 1.69 bytes a byte where 0.3 gives 1.70 to 1.72, so the extra bytes came only on separate machines. Pongs that a slow start made late were taken for loss, and bought spare shares.
`dd2d8a0` counts only pings beside mail, and the next run gave 1.704. That build had other changes too, and the 15 minutes were not run again. [The roll call](roll-call.md) has a page of its own.

## Three members at `b10265c`

| case | seeds | result |
| --- | --- | --- |
| `hub-rate` to 2,640 a second | 4144, 4148 | Held 2,389 and read everything. On the same machines the second held 1,050, and left 18,194 of 83,345 unread. We did not find why. |
| `member-dies` at 1,380 a second | 4142, 4147 killed; 4143 silent | All read. The longest wait to `accepted` was 6.5, 2.8 and 4.2 s, and p99 grew by 20, 5.1 and 17 s. Members took up to 598 MB. |
| `accepting` | 4141, 4146 | p50 20.6 and 20.1 ms, p99 58 and 57 ms |

A run of six members was lost: one host's lab was refused its token while it founded the group. We did not find why.
