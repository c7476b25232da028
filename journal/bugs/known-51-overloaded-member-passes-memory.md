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

**Cause.** Not found. Request bodies have 12 MiB or an eighth on top of the setting, and a member keeps a sealed copy of each body that it is writing, and up to 32 MiB of others' puts.

**Fix.** None. It is open.

**Tried.** We meant to halve a member's budget, to leave room for the sealed copies. The first two rows show that this would change nothing, and a plain office passes the setting as far.
So what the script meets is not a member's, and lies outside the budget. The original figure could not be reached on one machine.

**Test.** `tests/bugs/known/overloaded_member_passes_memory.py` is expected to fail at times.

**Cost.** None.
