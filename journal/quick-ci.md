# A quicker CI

`.ci/run` took 2,902 s on 32 cores, and every change waited for it. Most of its steps wait for timers and sockets, and they ran one after another.

## Where the time went

Measured on 32 cores while other builds ran, so each figure is an upper bound.

| part | finding |
| --- | --- |
| The scripts in `tests/bugs` | 404 scripts wait for 10,600 s in all, and use 660 s of CPU beside their nodes'. Sixteen at once cannot take under 660 s. |
| The Rust tests | 32 programs run in turn, each with its own slowest test at the end. With a process for each test they took 396 s. |
| Packaging | Two release builds with link-time optimisation, in turn, each on one core at its end. |
| Earlier releases | Four release builds, in turn, before the first script. |

## Options

| option | verdict |
| --- | --- |
| Steps side by side, one for each six cores | Kept. On two cores they still run in turn. |
| One test program for the command, where there were 19 | Kept: one link, and one slow end. |
| A script for each core, where there was one for two; earlier releases built side by side | Kept |
| One release build, with the install from git in the development profile beside it | Kept. The two differ in their source and settings, which is what the check is for. |
| `cargo nextest` | Not kept. The README's command is `cargo test`, and the scripts end later than it does anyway. |

They were measured together. A whole run took **1,085 s** on a quiet machine with no build folder and no cached tool or release. The scripts end last, after 836 s. With those caches it took 571 s.

**A wrong guess:** that a new commit from git always builds afresh. Cargo goes by files' times, so the second run in one folder linked an earlier run's crates, as the release build once had. Both profiles are now cleaned.

## Tests that failed at times

Side by side the machine is busier, which brought these out.

| test | cause | cure |
| --- | --- | --- |
| The page's `a double click on Remove…` | A real bug. The guard against a second click rested on a timer, which a busy machine outran. A finger's click always comes after it, which is one reason why a double tap sent drafts. | No timer |
| `one_key_at_two_members` | A real bug, by reading: a new member's first snapshot zeroed `store.db` under readers that were still opening. | Mended at the member. `snapshot_comes_under_opening_readers` forces it. |
| `a_failed_read_of_a_queued_message…` | The first load could come before the fault was armed. | Armed before the start |
| `each_call_fails_in_one_way` | One message takes 8 to 11 commits, and a checkpoint needs 9. Two of 20 senders had one. If the life that listed the calls had it, the case that aimed at its sync seldom did. | Those lives go on to a checkpoint, so its calls always fail too |
| `pause_puts_off_repair` | Early third copies often left nothing to repair: 7 of 12 runs. | The disk is lost before the second member is back |
| The lab's `members_on_hosts_of_their_own…` | Two tests' labs drew one of 254 loopback subnets, and had the same port. | Ports of its own |

Two other set-ups for `pause_puts_off_repair` failed. An office of five, with two never started, cannot come back from a stop of all. With the second member's disk too full for third
copies, 4 of 12 runs never said that one member can fail, and the other 8 did not say so again within 90 s of the pause. That was true: `member list` says that the second member is short of disk, so only two take new mail.
The test has its first order of faults again, with incoming mail and a disk that is too full only for third copies. It and `k1_replay_frees_a_listed_block` each failed twice of twice with their bugs put back.

## Not cured

These failed only with 200 to 300 runnable threads on 32 cores, which no run by itself reaches.

- The lab's two tests of stock need the pair to fall idle within 1.2 s.
- The outside check's bound of 60 s on a wait, with `--members`.
- `full_sender_wedges` needs 34 of its 60 s on a quiet machine. Four other scripts about large files or the page's index timed out.

The outside check with `--mailboxes` can also fail on [a needless mark](bugs/marks-late-held-mail-looks-like-a-twins.md). It did so in one of the five runs of CI that reached it.

## All steps at once starved the nodes

With all ten steps side by side, a run took 11 minutes on a warm machine and 17 on a cold one, where two tests then failed. One was a race in the rig, which read a disk's free space and took it in two calls.
The other was the browser's 9 MB letter, whose error the log did not keep. The first guess was that the test missed a progress bar. It passed 16 runs of 16 alone, and 4 of 4 with four copies on two cores.
With eight copies on one core, beside compilers, it failed 4 of 14, each time because the file had not arrived after 60 s. A cold run compiles five releases, the tests, clippy and a release build
while about 70 networks start, which is much the same. Longer limits would have loosened the tests. So the compilers now run first, and the two largest suites one after the other.

In rounds, a warm run took 28 minutes with other work beside it, against a target of 25. Eight of those are the packaging step, which mostly links on one core.

No round now waits for that step, and the scripts that take minutes start first. With both changes, a warm run took 1,392 s with other work beside it: 461 s for the scripts and 585 s for `cargo test`.

## A quick form for merging

With 1,036 scripts the whole took about 35 minutes, and every merge waited for it. `.ci/run quick` aims at six.

| question | choice | set aside |
| --- | --- | --- |
| Which tests | One table from paths to subjects. A subject is a name that folders of scripts, Rust modules and browser files already have. CI fails if a line leads nowhere. | Coverage, which needs a build of its own, and would tie most scripts to most of the protocol |
| A change that touches many subjects | Their scripts start in random order until 285 s have passed, and the last line counts those left out. Changed scripts always run. | A fixed sample, which would leave the same scripts out for ever. No bound at all: a dozen commits together chose 619 scripts. |
| How to run one crate's tests | Build the workspace's test programs, and run them directly, three at a time | `cargo test -p`, which builds its crates again with other features |

**The six minutes are an estimate.** The one trial had 12 cores of a machine with a load of 80 to 200, and a nearly cold build, which took 13 minutes.
It showed that the choice, the steps and the cut-off work. Only the scripts have a cut-off, so a slow build or a crate with long tests can still overrun.

### The whole

Every check is kept. These changes are safe, since none adds a process beside running nodes. **None has been timed.**

- The program was built before the first round, and `cargo-deny` before that. Both now build within it.
- Clippy and the test build shared a folder, whose lock made them take turns. Clippy has its own.
- Packaging builds with [the quicker profile](release-profile.md).

Against that stand one more earlier release to build, and each new script at about 0.85 s of the run.
More scripts at once, or test programs side by side, would save minutes. Both crowd the machine as above, and were not tried.

### The last lines

Steps print as they end, so the last output was mostly that of a step which had passed. The run now ends with each failed step's tests and reasons,
in at most 40 lines for each. Any other step gives its last 20, which name the command that failed.
