# Settings from headquarters

## The problem

A trial roll-out of 0.7 pushed a setting with `recv --exec`. The script wrote a key twice, the office would not start again,
and headquarters read `collected`. With 3,000 offices, each change of a rate or a gateway was 3,000 phone calls.

## How they reach an office

| option | why not, or why |
| --- | --- |
| In the roster | Relays would hold every gateway and password, and 0.7 could not read it. |
| Mail in a reserved channel | It has a deadline, so an office that is off for longer misses it. 0.7 would hand it to a reader. One that enrols later needs a second send. |
| The office asks at each start | That is an idle office's bytes for nothing, and a running office would still need a push. |
| **The observer offers while the report differs** | Chosen. One rule serves an office that was off, is new, has changed its group, was upgraded or has lost its folder. |

An offer is one more [question](support.md), so the wire gained only a field in the health report. That field is absent
until an office is given settings. An office with a mailbox needs nothing more: it reports as it comes on, and the
observer is always on.

The answer to an offer first said whether it was taken. It now says nothing, since the report must say so anyway, and two
sources could disagree.

## What is signed

| option | why not, or why |
| --- | --- |
| One book for the network | Every office would see every other's gateways and passwords, and 3,000 of them do not fit in a dispatch. |
| Each office's final values | The delegate would have to sign again at each enrolment and each change of a group. |
| **One sheet for all, for each group and for each office** | Chosen. The office lays them over each other by its own roster. |

The price is that a stolen observer can hold a sheet back, or show a new office a superseded one. A signed index with proofs
of absence would prevent that, for much more code.

A sheet's version is the time of signing, since a count starts again in a folder from a backup. Signing the same file
again makes a new version on purpose: that is how an office that went back is made to try again. The others compare values,
and do not restart.

**Headquarters wins over `settings.toml`.** The reverse was the first thought, but `init` writes every default into that
file, so headquarters could have set nothing. `keep_local` is the way out for headquarters itself, and for an office whose
gateways have all died.

## Traps found on paper

- An office that dropped a group's sheet as its roster changed would start with bare links, between one group's gateways and
  the next's. So sheets change only with an offer, all in one step.
- Dropping a retired key's sheets at the rotation would do the same at every office at once. So they stay until the new key
  signs, and the command makes it choose between `--adopt` and `--drop`.
- A spreadsheet that takes an office out of a group would still bare its links. Hence the rule that leaving gateways needs a
  word as narrow as the one that gave them.
- A lower retention erases ledgers within the trial, and going back cannot undo that. A lower outbox erases spares where
  they give way. Both are refused.
- A default deadline under 7 days needs the relays' time, so an office with no link would refuse ordinary mail.
- A restart applies whatever somebody has left in `settings.toml`, with nobody there. So an edited file holds the restart.
- `proxy_ca` as a path would have an office read a file for headquarters. It travels as text, and without any private key that
  the PEM file holds.

## Applying them

Links, memory and the store's limits are fixed at a start in a dozen places. Changing them live would have been a new path in
each. The office already starts again in its own process to become a member, with its key passed on, so settings use that.
By three members' logs, the new start had begun 30 to 60 ms after the decision.

| the trial ends when | why not, or why |
| --- | --- |
| The observer confirms | It proves most, but doubles the offers, and a restart of headquarters would send the fleet back. |
| Two minutes have passed | Too long for a dead proxy, and too short for 240 handshakes on a thin line. |
| **It can send for 5 s, or has gained no link for 45 s** | Chosen. |

A start on trial is counted on disk first, and the fourth goes back. One alone would let a power cut undo good settings.

Members each keep the file, since limits are needed before the store opens. The member that hears an offer passes it on.
If they differ, the office's report matches nothing, and it is offered them again. So they need no gossip and no log entry.

## 3,000 offices

`tests/bugs/run by_hand/cost_of_settings --out=FILE`, in a dev build on four cores of a machine with a load of 110. The
roster has 3,000 offices, of which 40 run, and the observer has three members. Each figure is of one run.

| step | time |
| --- | --- |
| `--group`, of 2,959 offices | 0.08 s |
| `--for` each of those, with 1 KB each: a book of 3.6 MB | 0.85 s |
| With that book: `--for` one more, `--all`, the list, `fleet` | 0.49, 0.60, 0.34 and 0.04 s |
| From signing until 40 offices have passed their trials | 9.5 s |
| Until the fleet view shows that | 12.6 s |

An offer cost the observer 40 KB on 48 relays, where a plan is narrow. So 3,000 offices take 120 MB and, at 20 a second,
150 s. That last figure is arithmetic: 3,000 real offices were not run.

The worst case was run, with 3,000 fresh reports of offices that were all off. The observer sent a steady 1.5 MB/s for the
three minutes, with two tries each. It kept all its links, raised no warning, and its own mail took 60 to 210 ms, against 99 ms
before. That rate would drown a thin line, since dispatches are not paced. Offers now keep to a quarter of a declared uplink.

## Tried once, with no script kept

All of these went as the guide says:

- An office whose key's stick had been pulled restarted with new settings.
- A restored observer showed `ahead`, turned nobody back, and was level after the command with no file. An old copy of the
  delegate's folder signed on.
- A broken `settings.toml` held the restart. A start that failed in the trial went back.
- An office that enrolled later got the settings for all. `--adopt` restarted no office whose values stayed.
- Offices of two and five members took settings while sending 523 and 921 notes, which all arrived once and in order.

The fuzz target ran 472,000 inputs in 151 s, and found nothing.

## What an independent tester (a model) tried

From the guides alone: 100 offices and 48 relays of 0.7 were upgraded in a random order under 10 notes a second, 20 more joined
by a spreadsheet, and all were set. No note was lost, altered or read twice, and the longest wait was 1.9 s. The fleet view showed
118 offices as applied within 28 s, and the last two once they were upgraded. It named a stopped recipient after 36 s. Eight
of 2,896 notes were marked `redelivered`, as a restart marks what is in the inbox.

[Four faults](bugs/ways-off-the-gateways.md) came of trying to break it. These held, each once on real processes:

- A passphrase from a terminal, through four restarts. A mailbox that held 3 MB, given an outbox of one message. An upload
  of 120 MiB, which resumed. No token was suspended.
- A full disk before the offer, before the restart and in the trial, also with a dead proxy or a kill. All relays paused in a trial.
- 1 MB of memory and an outbox of one message, with 30 MiB waiting. A spent budget, and rates of 16 kbit/s behind a backlog. Each
  could be undone from headquarters, but an observer that had given itself 16 kbit/s took over a minute for one offer.
- Three members with a dead proxy went back in turn, in 150 s. Mail waited 4.9 s at most. One was killed in another trial.
- A line of 64 kbit/s with 96 links passed its trial, and could not send for the first 30 s.

Power cuts, systemd and two observers were not tried.

## Not done

The simulator has no API and no folder, so none of this runs in it. The office's state has a seeded test of orders and
replays instead, and four scripts run real processes. The staff page's fleet view does not show settings.
