# An overloaded member passes `memory_mb`

**Found by.** The developers (models), on separate machines before 0.4.0: 560 MB with a setting of 256, when 3,000 offices offered 3,800 messages a second.

**How it showed.** On one machine, with three offices and bodies of 1 MiB, the peak of the resident size rose by these amounts, in two runs each. The two larger settings had three times the clients.

| `memory_mb` | members | rise, in MB |
| --- | --- | --- |
| 20 | 3 | 42 to 55 |
| 40 | 3 | 39 to 48 |
| 40 | a plain office | 40 and 52 |
| 128 | 3 | 68 to 120 |
| 256 | 3 | 110 to 167 |

**Cause.** There are two. With 256, up to half of a member's resident memory [was free, in glibc's arenas](../overload-memory.md). With 40 it is in use, mostly outside the budget. At the script's peak the three members held:

| what | MiB |
| --- | --- |
| shares and keys being sent, within the budget | 9 to 13 |
| request bodies, by their size and pool | 9 |
| sealed copies of bodies and keys | 8 to 15 |
| the database's caches | 7 |
| buffers of the members' connections | 4 |
| others' puts, copies being repaired, and HTTP buffers | 3 to 8 |

**Fix.** A hub trims its heap near the budget. A member counts each large request body three times, and keeps three eighths of `memory_mb`, or 32 MiB at most, back from mail in flight. That is a split of the budget, and no count of every buffer. A plain office is as it was, and can still pass a small setting by its request bodies.

**Tried.** We meant to halve a member's budget, to leave room for the sealed copies. The first two rows show that this alone would change nothing, and a plain office passes the setting as far.
The original figure could not be reached on one machine.

**Test.** `tests/bugs/memory/overloaded_member_passes_memory.py`

**Cost.** By default a member stores three bodies of 1 MiB at once, and no longer nine. Its rate was not measured.

**Again.** An independent tester (a model) looped the script in a debug build on a busy machine. The worst member grew by 32 to 44 MB, and by more than 40 in 3 runs of 16. At `5324dbd4` it was 1 of 8.
The buffers outside mail take about 25 MB whatever the setting, so a member now keeps that much back, once mail has 15. The default so gives mail 15 MB and not 25, and nothing changes up to 24 or from 67.
The growth is then 30 to 38 MB in 16 runs. The rate was not measured.
