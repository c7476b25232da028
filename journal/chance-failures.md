# Whole runs that fail by chance

**Decision.** Find each chance failure's cause, and run CI's large suites one at a time, with cores to spare. Nothing is tried again.

## The problem

Three whole runs of CI in a row had five failures between them, each in another test, and each of a test that had passed before. At that rate a run passes about one time in five.
There are about 1,150 scripts, 270 browser tests and some thousands of Rust tests. So one failure in a thousand runs of a test is already too many, and looping a new test ten times shows nothing of it.

## Options

| option | verdict |
| --- | --- |
| Run a failed test again | No. Earlier chance failures were real bugs ([two of six](quick-ci.md#tests-that-failed-at-times)), and a repeat would have hidden them. |
| Leave out the slow or doubtful tests | No, for the same reason |
| Loop everything on a crowded machine | Kept. About 5,000 runs of scripts showed four causes. Rust and browser tests showed [a few](chance-failures-rust.md) [more](chance-failures-browser.md). |
| Force the races: hold a thread, pause a node or delay an answer | Kept, and the best for its cost. It turns a rare failure into a sure one, which also proves the fix. |
| Read for races | It found none of the four that the loops did. Once those had shown the kinds, it led to changes in 18 more scripts. |
| Fewer tests at once | Kept. See below. |

No cause was a loss or a wrong answer of the product's. A second reader (a model) checked each changed test, and made two strict again. Those that stay looser are named on the three pages.

## Fewer at once

Most causes need a thread or a node to be late. With a script for each core and other work beside it, 100 to 500 threads were runnable on 32 cores.
CI now runs five scripts for eight cores, then `cargo test` alone, and then the browsers beside the outside check.

| whole run | the scripts | `cargo test` | browsers | in all | failed |
| --- | --- | --- | --- | --- | --- |
| A script for each core, in a fresh clone, with other work beside it | 948 s | 972 s | 642 s, beside it | 2,310 s | `index_memory` |
| Fewer at once, with a warm build and little beside it | 1,384 s | 729 s | 434 s | 2,590 s | none |

During the scripts 20 threads were now runnable in the mean, and two thirds of the cores idle. One run of each does not show what that gains.
**It misses the target of 35 minutes:** 43 with a warm build, and about 49 with none. A failed run costs more than the difference. More scripts at once would probably do, and were not tried.

## What failed

- **All hunters at once.** The load reached 530 and the kernel ran out of threads. That spoiled 35 runs of scripts, and left failures that took time to explain.
- **Four readings of a bound.** `index_memory` read 135 or 136 for its 150, and was passed as safe. It then failed the next whole run, and one run in five after that.

## What is left

About 500 older scripts were not read, and older tests of members still take a first answer, which a leader that stalls for a second can spoil. So a whole run can still fail by chance.
