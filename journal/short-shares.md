# Short shares

## The problem

In a full sharing, `z` of the shares are pure key. A plan must be wide to pay for them, so the mission takes 127 frames a message, far
relays and 1.68 bytes a byte. A model put p99 at 1.31 times the floor or more, for as long as key shares leave with the message.
Krawczyk's "Secret Sharing Made Short" shares only a cipher's key. That [gives up](../docs/threat-model.md#short-shares) secrecy without a cipher, so it is the root's choice.

## What it gains

Simulated, with 3,000 offices for 40 s: `workloads/mission.py W --seed N --seconds 40`, then `splitmesh-lab sim W --seed 1 --observe 50 --idle-s 0 --sharing KIND`.
Waits are of the second half. No price was tuned, and the build had no early offers yet. Every message was read, and every observed sharing was short.

| | p50 over the floor | p99 | bytes a byte | offices' frames a message |
| --- | --- | --- | --- | --- |
| full, seed 93101 | 2.28 | 1.37 | 1.68 | 127 |
| short, 93101 | **1.83** | 1.13 | 1.27 | 68 |
| short, 93102 | 1.62 | 1.13 | 1.28 | 69 |
| short, 93103 | 1.61 | 1.14 | 1.28 | 68 |
| target | 1.75 | 1.15 | 1.30 | |
| full, warm | 1.71 | 1.37 | 1.68 | |
| short, warm | 1.24 | 1.09 | 1.24 | |
| target, warm | 1.55 | 1.12 | | |

The warm rows are one run each of `workloads/measure.py mission --simulate --warm --offices 200 --seconds 120 --seed 93104`, so they are not of full size.
One seed misses the cold median. Its map is the hard one for full shares too, and the warm rows suggest that first contacts are what binds. CPU was not measured.

`splitmesh plan --links 240` on that fleet gives these:

| message | full: shares, and uplink bytes a byte | short |
| --- | --- | --- |
| 4 KB | 66, 4.50 | 39, 2.73 |
| 32 KB | 88, 2.23 | 39, 1.44 |
| 2 MB | 220, 1.38 | 165, 1.10 |

Under full shares, explorer seeds 0 to 59 gave the same count of events as before the change, 5,761,329. No frame or profile gains a byte there.

## Decisions

**The code.** The key's columns have threshold `z + k`, which costs the same 32 bytes as `z + 1` and hides more. A ramp for the key would
cost one byte where `k` is 32 or more, but narrow plans have `k = 1`, and it would no longer be the published scheme. The price is that a long train
of notes carries 32 bytes a share for each, so the planner is told how many there are. The cipher is AES-256-CTR: tags and the digest vouch for the bytes already.
Short shares use only the narrow code. A policy that needs over 256 shares gets full ones.

**Slack for lost packets** comes out of `k`, and the narrowest plan has none to give. The prototype dropped that slack. Now such a width gives way to a wider one.

**Signing the choice.** A charter is positional, and 0.7 refuses one that has anything new.

| where the choice could go | why not |
| --- | --- |
| A new field or kind of charter | It cuts off every node of 0.7, relays too, at that charter and all later ones. |
| A profile or a role bit | The root does not sign those, and a return to `full` would not be confirmed as a charter is. |
| A marker among the roots' keys, or a removed operator | A root that signs with 0.7 could not see what it means. |
| **An ending of the network's name** | Chosen. 0.7 passes it on, keeps it in its drafts, and shows it. It is odd, and a name of over 83 bytes is cut. |

**Knowing that the recipient reads them.** A field in control frames alone would leave first contacts full, and they are two messages in five. A field in the
profile alone would strand mail for a machine that has gone back to 0.7. So there are both, and the frame counts first. Neither is sent under full shares.

**A change of policy** needed no mechanism. The kind is part of the rules, so a change drops queued shares and checks each stored sharing again, and
one that no longer passes is rescued.

## What went wrong

The first runs at full size did not end in 28 minutes, against 10 for full shares. All 3,000 offices signed their profiles as they started, and each of 3,600
simulated nodes checked them all. With 200 offices, one that was itself starting sent nothing for 11 s, since it waits for relays to show its very roster, and that kept
changing. A founded network now has those profiles from the start, as one would that had chosen earlier.

A real network still has that burst once, when its root first chooses. **It was not measured at full size.** Spreading it over minutes would keep the roster
changing for longer, so that was not tried.

## The explorer's seeds

Seeds 98, 314 and 398 failed with the prototype. Here 98 and 314 do, and 398 passes; it is a test of isolation too, but the prototype's run was not traced. Of 400 further
seeds that test isolation, 9 failed with short shares and 2 with full ones. There were two causes.

**A first window hides a flood** (98, 314, and 5 of the 9). The first guess was that the bound had merely shrunk with the shares. But the victim's downlink had 15 to 29 s queued, against 2 to 9.
In each, a stolen office floods a line of 0.4 Mbit/s just after first contacts have filled it with their first windows, of up to 8 s each. The victim
mutes the junk only when it sees it, behind those. Full shares escape by accident: on these tiny fleets a large full plan cannot afford its reserve, so it may not leave on
the recipient's card, and waits to hear the line's rate. With that condition taken out, all seven fail with full shares too, and none with a shorter wait. So it is
[the open bug](../docs/known-issues.md) of a thief and a thin line, which short shares meet more often on a small fleet. A rate on the card would end this form of it.
One more seed, 794, waits as long with either kind, and only its bound shrank.

**The checker counted a jammer's pongs** (356, and 3 of the 9). It took pongs for the office's pings, and an `EarlyPong` jammer sends 250 a second unasked. It now counts the pings that reach relays,
and still catches the planted `PingsAreFree`.

## What an independent tester (a model) tried

**The argument held.** Basis polynomial `j` has degree `j`, so the rows below the key span all lower degrees, and any `z + k - 1` values are uniform. Copies of a share add no
point. Each message of a train and each patch draws its own key, which is bound to its payload, and short shares take no stock. The page understated three things:
`k` is 1 at 32 KB too, a coalition that breaks AES reads nearly all, and mail that was accepted under full shares can still go short.

**Real processes.** In each of two runs, twelve tapped relays and six of 0.7 served three members, a mailbox, its office, a slow office and one of 0.7. The first run had 770 messages.
The policy changed six times a run, with bulletins, kills of one member and of all, and a folder put back with its old charter.
All mail arrived whole and in order. From 1.5 s after the running offices had a return to full shares, the taps saw no short share, nor ever one to or from 0.7, nor a key twice. The audit and `exposure`
had each tapped sharing's kind, but for those on the disk that was lost. A successor on 0.7 got its mail by a full rescue.
Files of 20 MiB arrived across a change either way, and one message of 7 MiB after its relays were killed, with the kinds that the taps saw. No memory image was resumed.

**Two things broke.** [The page](bugs/page-hides-short-shares.md) judged a letter by its first message. And 0.7 takes an unknown codec for a bad tag. If an office goes back
to it under its own key, the short shares on their way are a flood, and it mutes their lanes for up to 64 s. The sender cannot know in time, so that stays a known issue.

**The explorer.** Of about 940 seeds that test isolation, 10 broke the bound on a wait with short shares, and 4 others with full ones. All have a thief and a line of 0.4 Mbit/s.
The longest waits were 35 s and 74 s. So it is the same bug, met over twice as often. The test's own seeds of that kind pass, and it now runs them.
