# Who says that the rules are the newest

**Decision.** An office sends shares only while more relays than there are jammers have lately said that they hold no newer charter or
revocation. The pongs that it gets anyway carry that word. [The manual](../docs/internals/relays.md#confirming-the-rules) has the rule.

## The problem

Two owners merged while an office was off with 200 messages queued. At its start the first pong showed another digest, so it sent one `Sync`, and
was allowed no other for a second. That relay ignored it. The office had its links before the second was up, keyed under the old charter, and the
merged owner with 26 relays saw 38 shares of every message, where `z` was 32. The simulator's checker judged each share by its sender's own roster,
so it saw nothing.

## Options

| design | for | against |
| --- | --- | --- |
| Wait until 7 relays show the office's own digest | Built already, for epochs. | The digest covers churn and cards, which change every few minutes. Every start would need a sync first, and an office with an unpublished update could not send. |
| Ask 13 relays with `Sync`, and wait for 7 answers | No new field. | A sync is up to 7 KB, is rationed, and has no end mark. It would have to be repeated for an office that stays online. |
| **An edition in each pong**: the charter's version, and how far the list of offices has come | 5 to 8 bytes a pong. The first ping on each link is the question, and the idle pings renew the answer. | A new field, so older relays count only when their digest is equal. |

A version alone is not enough for the offices' list. A jammer can hand over version 6 and hold back the revocation in 5. So the office compares against
the last version at which its list was whole. Two copies that are equally incomplete also agree, or a signer who lost an update would stop all mail.

**Relays.** "Confirmed by seven confirmed relays" never starts when all relays start together. "By any seven" lets one operator's fifty, back from one outage,
confirm each other. So a relay counts only other operators' relays, and needs seven confirmed ones or all 13 that it asks. It keeps 8 such links, where it kept 4, and dials up to 19 while in doubt. The first
version went up to 39, and a slow start then left 48 relays with nearly a full mesh, which ran the tests out of files. Pinging
all of them in every round would have made an idle simulation about ten times as dear, so it pings one a round and their word lasts a minute.

**Being cut off** has no hook in the failure detector. A silence of 12 s voids all testimony, which covers a cut, a paused process and a sleeping laptop alike. A pong
is dated by its ping, since one that waited out the cut in a buffer says nothing of today.

## What it costs

`workloads/measure.py cold-start --simulate`, seeds 521 to 525, an office on 384 kbit/s:

| | wait, ms | uplink, MB |
| --- | --- | --- |
| `0be0663` | 5,616, 5,611, 5,554, 5,576, 5,603 | 0.224 to 0.227 |
| `2091198` | 5,616, 5,611, 5,548, 5,576, 5,603 | the same |

Nothing: a safe plan needs over 33 links, and seven of them have answered long before. With an update to fetch, the sync goes with the first pong, and is back while the
office is still linking.

## What remains

An office that is online learns of a change at its next ping, about 3 s later. Relays could push a notice, but each office would get it 240 times. Two operators that are cut off
together, and still reach each other, go on confirming each other. They cannot be told from the survivors of a larger outage, and those must carry mail.
