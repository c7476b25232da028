# Rescues

## The problem

A ledger is final, and its reserve covers one operator. When two or more went with mail in flight, that mail waited 120 s and failed as `stranded`, and all
later mail of its pair waited behind it. Two tests that were expected to fail showed it: `mail_under_way_outlasts_the_loss_of_two_operators` and
`capped_proxy_strands_mail`. The lost shares cannot go to other relays, since nobody can prove that the dead ones saw nothing. A further sharing under a fresh
key can: up to `z` shares of each sharing are uniform, whatever their payloads.

## What a rescue carries

| option | product lines | verdict |
| --- | --- | --- |
| A row of its own in the outbox, as a parcel has | not built | It needs a queue, a cursor, a fate to hide, room, and an end when its message settles. The message's own row has all of that. |
| The whole payload, under a key that replaces the last (`3684c135`) | +565 −188, with the audit | The recipient needs three lines, and restarts and members need none. Too dear on thin links. |
| The same, and a **patch** of only the lacking shares where those are fewer | +623 −153 more | Kept. |

2 MB from a link of 384 kbit/s, with 240 relays and six jammers that drop everything (`cost_of_a_rescue_on_a_thin_link`, simulated):

| operators killed | after | whole only | with patches |
| --- | --- | --- | --- |
| none | | 57.4 s, 2.79 MB | 57.4 s, 2.79 MB |
| 2 | 2 s | 70.0 s, 3.36 MB | 61.9 s, 2.90 MB |
| 2 | 20 s | 126.5 s, 5.77 MB | 60.9 s, 2.85 MB |
| 2 | 35 s | 130.6 s, 5.89 MB | 60.3 s, 2.83 MB |
| 4 | 2 s | 76.9 s, 3.66 MB | 75.5 s, 3.23 MB |
| 4 | 20 s | 94.9 s, 4.52 MB | 72.0 s, 3.09 MB |
| 4 | 35 s | 110.2 s, 5.25 MB | 68.1 s, 2.98 MB |
| 4 | 45 s | 140.1 s, 6.26 MB | 61.7 s, 2.84 MB |

Trains and messages of up to 64 KiB are always rescued whole. A train is at most a second of its link, 64 KiB is about 3 s of the thinnest, and a patch is padded to 4 KiB.

A patch's list of shares is kept only in memory. So a restart or a cut ends it, and no stored key can ever meet a list from a newer ack. The key's
fingerprint would refuse that too. A link that drops often could then never finish one, so the third rescue under one key is whole, and that resumes.

## When

The sender counts the shares that have arrived or still have a lane. Six jammers cannot bring that below `z + k`, nor stall a first wave. Relays that answer
pings and drop shares need a second test: three repairs that gain nothing. The pair's next plans then avoid what lost the shares.

A recipient that lies can fake either, and each rescue adds a ledger that is kept for 90 days. So the wait doubles with the message's stored count of rescues.
Two other bounds failed on paper. A cap on the wait lets ledgers grow without end, since delivered mail has no deadline. A count for the pair that each delivery
resets lets a backlog of N draw N² rescues.

On a calm mission (100 offices, 240 relays, six jammers, 2,151 sharings) there was no rescue, and offices sent the same bytes and frames as before.

## Wrong guesses

| guess | what happened |
| --- | --- |
| Whole rescues are enough, since they at most double a message's time. | They more than double it, on the links that set the p99. |
| The first rescue need not wait. | One blow cost a message two rescues. With a pause of 125 ms it costs one. |
| A patch's key need not be stored. A sender that must shed its shares can fall back on a whole rescue. | A hub with 32 MiB and 3 MB for each of 12 thin links shed every patch: 24 rescues, and the run took 94 s. With the key stored behind the message's, 12 and 47 s. |
| A repair that jammers could stop deserves one try before a rescue. | It cost 2.7 s between satellite links. Once rescues were cheap, the try was not worth it. |
| With only jammers at work there is never a rescue, so the simulator can forbid it. | Seed 1073312: a plan on a card named a link that its recipient lacked, and the jammers took the rest. The checker forbids a second one. |
| Two operators of twelve always need a rescue. | With 96 relays and no jammers, reserve and slack cover exactly that. |

One leak was caught by reading. A transfer that had shed its shares checked only the shape of what it loaded again. A rescue's key can have the same shape, and would
then have served under two ledgers. It now checks the sharing's number too.
