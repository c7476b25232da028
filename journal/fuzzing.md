# Fuzzing runs

These are runs of [the fuzz targets](../fuzz/README.md) on version 0.3.

Each target ran twice on one core of a busy AMD EPYC machine, without the sanitizer, and found nothing. The second run began
from the corpus of the first. The last runs with AddressSanitizer were on protocol 1.

| target | inputs in 5 minutes, at `8dbb1f9` | inputs in 4 minutes, at `e6e0c89` |
| --- | --- | --- |
| `wire` | 46,946,344 | 22,958,403 |
| `roster` | 976,956 | 614,201 |
| `ledger` | 143,753,911 | 73,350,206 |
| `decoder` | 310,113 | 131,439 |
| `office` | 35,404 | 10,318 |
| `relay` | 199,671 | 90,371 |
