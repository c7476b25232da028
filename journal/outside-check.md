# Checking members and mailboxes from outside

## The problem

The outside check knew one process for each office, and excused much after any restart. Members promise that one machine's failure is no
restart, and mailboxes that two offices need never meet. The simulator held both, but over a faked disk and network, and below the API.

## Choices

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| How to check "any member answers any request" | Send each request to a random member, and record a member's faults under another name than its office's | New checks for members | All 25 checks then apply, with no exception left. Only tokens, warnings, erasure and the wait needed new ones. |
| How to cut members apart on one machine | A proxy at each member's `address`, with `listen` behind it | Network namespaces | It needs no rights, and can hold or slow one direction. |
| How the proxy knows who dialled | `sock_diag` | `/proc/net/tcp` | That file took 0.24 s to read at 29,000 sockets. With it, two restarted members took over a minute to rejoin; without, seconds. |
| How to get members | `member add` under traffic | `up --members` | It checks growth too, and that found three of the faults below. |
| How to time a failover | Clients that ask all members after 0.2 s | One member and a timeout | The timeout would be most of what is measured. |
| How to see erasure on an encrypted disk | Every byte outside the bookkeeping is zero once all mail has gone | Searching for the text | There is none to find. |

## Can it fail?

Doctored records show that each check can fail, but not that the faults reach anything. So the simulator's planted bugs were built into the binary,
for one run of 80 or 90 s each.

| planted bug | at first | after |
| --- | --- | --- |
| `VoteFromOldDisk` | **Passed.** The member with the newest log came back in time to win the election. | It now returns where only the forgetful member hears it. The office never recovers, and the run fails. |
| `ConfirmOnOneCopy` | **Passed.** On loopback a body is on the others before a kill can land. | Its links are slowed to 100 kB/s before the wipe. The run fails likewise. |
| `IgnorePredecessor` | 183 breaches of three checks | |
| `DeposedOwnerCarriesOn` | **Passed**, and was not pursued. | Only the simulator holds it. |

The same two seeds, with nothing planted, recover from those faults.

## What it found

| seed | finding | outcome |
| --- | --- | --- |
| 601 | The first `member add` read `member.toml` before the office had written it. | Fixed. |
| 602 | A token that was revoked while an office became a member came back for good. | Fixed. |
| 603 | After two of three restarted, the new incarnation took the survivor for a twin, and refused mail for 15 s. | Fixed. |
| 604 | Receipts that a restored mailbox had lost were never asked for in turns of under 10 s. | The sender asks sooner, and the manual asks for turns of 30 s. |
| 605 | `send` exited 1 when the outcome was unknown. | It exits 3. |
| 606 | A member muted an honest peer after a change of owner. | A fix went in, with no reproduction. |
| 611 | An office's first epoch, learnt late, was reported as a replaced store. | Fixed. |
| 634 | A plain office muted an honest peer for 8 s, just after half the relays restarted. | **Open.** It costs time and a false warning. It came again in 809, where an office muted itself, and on `e06f09d` in 902, after the fixes in [isolation-seeds.md](isolation-seeds.md#an-honest-office-muted). In 634 and 809 the recipient had just started on an old disk with 37 relays dead. |
| 901 | On `e06f09d`, with `--seconds 150 --forks --cuts --twins --threads 4 --large`, office 4 took no mail from anyone for the whole 200 s of the drain. Some 610 messages waited, with all links up. | **Open.** See below. |

Reading the design against the manual found one more before any run: leases lay in one member's memory, so its death would have given a worker's mail
to a second worker. They now go through the log. No run lost, repeated, altered or reordered mail beyond what the manual admits.

### The stall

Office 4 ran on one thread with 40 MB, of which it held 16. It had been wiped, and then restarted twice, about 20 s before the faults ended. The first of its own 47
waiting messages was one of 8 MiB to itself, already keyed, and office 1's first was one of 6.4 MB. It had counted 60 evictions, and warned of no mute. The two other
senders held 128 KiB each. When all were started again on the same stores, the mail moved.

We suspect the recipient's memory or credit behind a large message. Thirty messages of 6 and 8 MiB to one office, from itself and two others, with no faults, did
not reproduce it. The run was interrupted before it saved its record, so its other checks were never judged. An interrupted run now saves it.

Seed 906, with `--seconds 120 --members --forks --large`, stalled too. Office 3 had just been wiped and restored, and held 8.8 MB. For the whole drain of 150 s it
took nothing more from offices 1 and 2, whose mail for it included 8 MB that it had lost. 85 messages never settled. 17 of them stayed `delivered` and could not be
read, since their second sending never ended. That is two stalls in five finished runs with `--large` on `e06f09d`, and none in five before `97df8fc`. Both ran on a machine with
far more work than cores, so the commit may be blameless. It has not been bisected.

## Wrong guesses

- **That a short answer from `/v1/inbox/bodies` is the end.** A message that is collected meanwhile counts against `limit`. The check reported a delivered
  message as missing, and now takes only an empty answer for the end.
- **That `recv` prints every file that it saves.** It prints none that it then fails to collect. The check reads the folder.
- **That only an office's restart lets `recv` save a file twice.** Seeds 802 and 806 did so as a member was killed, by the times between a save and its collection. The
  record held no exit code to prove that. It now does, and only a failed `recv` or a rollback excuses a repeat; a restart alone no longer does.
- **That a list with nothing of the reader's in it moves no cursor.** Three pieces of a file filled a list from the start, and seeds 911 and 912 failed `cursors`.
- **That a dead server closes its connections.** In the first run on separate machines, a reader waited its whole 120 s on a machine that had lost power.
  The drain ran out with 2,087 messages delivered and uncollected, and the run failed. Its added waits were 0.5 to 1.3 s. The clients now probe their connections.

## After bodies moved to two members

| question | chosen | why |
| --- | --- | --- |
| How to catch a deposed owner | Kill a member, slow the links between the other two, and start it again | Cutting an owner off drops it from the view, and then its writes are refused for that reason. Here it stays in the view, and its conversations move while its writes are on their way. With the bug planted, all three members stopped at the first such fault, on a message that was not the next of its channel. |
| How to bound waits under faults that never pause | Add up only the time in which neither end was down, paused, cut off or full | The longest calm stretch is 3 s, so a bound on one stretch would judge only the drain. |
| When to take the next disk | As soon as `failures_to_spare` says so | That tests the count as well as the copies. |

Before the rebuilds, these additions failed on a member whose `bodies` was zeroed, and on two `recv` that saved one file. With 16 MB of memory one pair's mail waited 46 s with nothing in its way.

## On separate machines

A power cut dropped all that was not synced. The first two runs had eight virtual machines of 4 AMD EPYC cores, about 2 ms apart, with three members. The others had seven of 2 or 4 cores, with four members. None was built with LTO.

| run | faults | messages | result |
| --- | --- | --- | --- |
| `15758a7`, `--seconds 105 --flood --failover` | Each member loses power, is cut off and is paused, for 5 s each. Six of the nine strike the leader. | 275,000, or 2,600 a second | No breach. The added waits were 0.2 to 1.3 s. |
| `bcd3ba4`, `--seconds 145`, with two mailboxes | 17 power cuts, four of them of all members at once. A member returns on an empty disk twice, and on an old one twice. 7 partitions, three of them one way. | 18,000 | No breach. |
| `e74221c`, `--seconds 175` | 9 power cuts, three of them of all members at once. A member returns on an empty disk twice, and on an old one twice. 3 partitions, one of them one way. | 13,361 | No breach. One member's power cut added 0.7 to 0.9 s. |
| `b7dd53b`, `--seconds 135` | 7 power cuts, three of them of all members at once. Two empty disks and an old one. 2 partitions. | 11,170 | No breach. One member's power cut added 0.2 to 0.8 s. |

## Three rounds of 20 runs

Each round ran ten sets of options twice, for 120 s with `--most-wait-s 30 --drain-s 200`, each run on a machine of its own. Together the sets have 3 to 6 members, mailboxes, forks, cuts, twins, large mail, tight limits, full disks and a flood.

| commit | passed | what failed |
| --- | --- | --- |
| `bea7952` | 13 | Five [never drained](changed-checks.md#mail-that-stays-delivered), and two of those also warned falsely of `inbox_rolled_back`. Two waited 35 and 38 s. |
| `b7dd53b` | 13 | Three: the page failed while two followers were cut apart. Two: the false warning. One: `attempts` was one too high. One waited 50 s. |
| `0dbb29d` | 17 | One waited 35 s. One warned of `recipient_rolled_back` about an office that had lost nothing. In one, with `--mailboxes --tight`, 11 messages were still `held` after 200 s, and the rest of its record was not judged. |

Every wait over 31 s was in a run with `--members --mailboxes --forks --cuts`. In the one that was traced, the recipient had a mailbox, and was wiped or restored six times meanwhile. The next section explains them.

## What the promises still lacked

The brief's five promises and the manual were listed again, and held against the checks.

| promised | was | now |
| --- | --- | --- |
| Mail arrives beside six jammers | Only in the lab, whose clients use little of the API | `--jammers`. The lab's own nodes speak only to each other through its shaper, so it gained a `jam` command with none. |
| Relays are replaced | Only in the hour of ageing | `--churn` |
| Mail that a recipient loses is sent again | **Any** loss passed once it was reported, so a sender that never sent again would have passed. | The sender must have given it up, been short of room, or been rolled back. |
| A send is answered, a receipt comes, a deadline takes effect | Not timed | Each has a bound. The writers follow only their latest mail, so a watcher lists the oldest. |
| An office says when it has no plan | Recorded, and not judged | Within 2.5 s |
| Folders of 0.3 open whole, members' too | Only stopped ones, from fixtures | `--released` under traffic |
| `member tolerate` works online; a plain office survives a full disk | Not struck | Both are. |

Left to other tests: damaged disks, thin links (so also that urgent mail goes first), and changes to the roster's offices.

| finding | cause | outcome |
| --- | --- | --- |
| **Accepted mail was lost** at three members, with one disk lost at a time (seed 8001, the first run of `--released --members`) | A member that was filled from a snapshot, while mail of the old layout was still being adopted, freed some blocks twice. The second time erased new copies. The clue was that it kept finding copies missing for 55 s after its repair. | Fixed in 6affed7. |
| Waits of 35 to 60 s, also for urgent mail | Held mail was left to a mailbox that had lost it, for as long as the recipient was "fetching", and any share from the mailbox counted as that. In the record, only the pair's streams with a held message stood still. | Fixed. The longest wait with `--mailboxes` fell from 44 s to 17 s. |
| A false `recipient_rolled_back` | A restored sender took a forgotten cursor for a lost one. It was found by reading the code, and did not come again in a run. | Fixed: only the recipient judges that. |
| `attempts` one too high | A claim outlasted its own lease while two members were cut apart. | Rarer, and [admitted](changed-checks.md#in-04-read-by-a-second-reader). |
| 11 messages stayed `held` | Its record was lost, but seed 6106 ended so with 51. The two offices on shifts had 30 MB queued, and the shrunken quota passes 4 to 10 MB in each minute. Mail moved in every pair of shifts. | The traffic did not fit the drain, which now [goes on while it moves](changed-checks.md#in-04-read-by-a-second-reader). |
| `member remove` found no member (seed 7024) | The check's own proxy looked up each dialler on the thread that carries the bytes, and all six members lost each other at once. | The look-up has threads of its own. |

**A wrong guess: that every long wait had one cause.** After that fix, runs with members still waited up to 102 s, nearly always behind a message of 8 MiB. The writers
do not slow down for a backlog, and each of those networks had about one core. The senders never stalled: they moved 5 to 15 MB a second, which was less than was offered.

| the same seed and options | one core or so, or four that were shared | eight cores |
| --- | --- | --- |
| 7015, `--members --mailboxes --forks --cuts` | 67 s | 12 s |
| 7013, five members, `--large` | 102 s | 19 s |
| 7014, four members, `--jammers --churn` | 44 s | 7 s |
| 7017, `--members --tight --full-disks` | 44 s | 6 s |
| 8100, `--members --cuts --large` | 81 s | 8 s |

The right column's binary, 67d83f8, is a little later than the left's, so the table does not isolate the machine. On the busy machine that binary still waited 39 s.
The offices' proxy was rewritten on a bare poll, so that it takes less of that CPU. Its own gain was not measured.

## The last round of 0.4

Runs of 120 s on new seeds, with `--most-wait-s 30 --drain-s 200`. Together they have 3 to 6 members, mailboxes, jammers, churn, forks, cuts, twins, large mail, tight limits, full disks, floods and the upgrade
from 0.3. Those with members had eight cores each, or four on `d59abe72`.

| commit | passed | what failed |
| --- | --- | --- |
| `e6e3fb1` | 20 of 22 | 9211 and 9222 |
| `73ea188` | 4 of 6 | 9302 and 9303 |
| `d59abe72` | 3 of 3, one of them 9222 again | |

| seed | options | failure | outcome |
| --- | --- | --- | --- |
| 9211 | `--released --members --forks` | An upgraded office warned of `junk_flood` about an honest one that still ran 0.3. | **Open.** The warning and the changelog now name that cause. |
| 9222 | `--members --mailboxes --tight` | After two disks were wiped in turn, each when the office said that it could bear that, a member found one queued message `damaged`. It was in no client's record, so probably a parcel, and every client's message arrived. | **Open, and it may be a lost body.** A member says that when its catalog lists no copy. A member had been rolled back just before, and found one more copy missing 1.5 s after the office called itself healthy, and 0.8 s before the first wipe. |
| 9302 | `--members --member-count 5 --large` | One bulk message of 3.7 MB waited 39 s, through five faults of its recipient's members. | **Open.** |
| 9303 | `--large --forks --twins --threads 4` | A message was first shown after a later one, when both offices had been rolled back. | The manual admits it, and [now the check does](changed-checks.md#in-04-read-by-a-second-reader). |

The four runs that CI makes, on a debug build, failed three times in 193, all on `erased` and before [its fix](share-log.md). On two cores, 32 of 32 passed on `73ea188`, with waits of up to 31 s against a bound of 60.
