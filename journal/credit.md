# Credit

## The problem

[Grants](grants.md) were for whole messages, from pools by size. A sender on 512 kbit/s held its message's memory at both ends for
minutes: 40 files for thin offices kept mail for a fast one waiting 234 s. A message on few relays could need 40 times its size, which took a
[ceiling](memory-ceiling.md), and a recipient's restart then blocked it for 604 s.

## The scheme

Credit is a level, like TCP's window, and not an offset like QUIC's. Offsets need both ends to agree on what was lost, and would show relays
a running count of bytes. A level is restated in every ack beside the shares that have come, so the sender can work out what is still on its way.

Holding only what has arrived means that memory is overcommitted, and transfers could all be half done. We thought of three ways out:

| option | why not |
| --- | --- |
| Let the two oldest exceed the budget | If they are slow, everyone waits for them. |
| Evict the slowest | A thin link would never finish a large message. |
| Give credit only to a sender who could finish in what is free | Chosen. It is the banker's algorithm with one resource. |

**Stripes removed the ceiling.** Both codes treat each column by itself. If shares are sent a stripe at a time, the recipient can decode each
and drop the key's part. The price is that every stripe but the last carries its spares, about 3%, and only for shares over 32 KiB.

## What we got wrong

| guess | what happened | now |
| --- | --- | --- |
| The first window can be one size. | Five senders put 40 s of shares on a 400 kbit/s downlink. Their asks queued behind those, they gave up after 3 s, and asked again. | It shrinks to a second of a known downlink, and a late answer to a wide ask is believed even after the sender gave up. |
| Whoever waits for credit waits for memory. | Senders that waited for the downlink had their first shares evicted every 8 s: 214 of 1,243 shares were resent. | Eviction needs memory to be short, and spares a sender that has asked. Under 5% are resent. |
| Looking once, at a quarter of the window, is enough. | If the look came a frame too early there was no other, and the sender stalled until the heartbeat. 2 MB on 2 Mbit/s and 300 ms took 12.6 s, against 11.4. | Every frame past the quarter looks. |
| Every new transfer needs room set aside. | A thief's 64 transfers of one share each reserved 24 MB, and shut a bystander out. | Only those without credit reserve, within the sender's own limit. |
| A full sender should start afresh. | With 1 MB of memory, two priorities evicted each other for ever. | It keeps the transfer that is furthest on. |
| One allowance can cover probes and shares sent on a card. | One 384 KiB window to an absent office would have silenced all probes on a thin link for minutes. | Asks are paid off first, and shares hold up no ask. |

## Later

A roll call arrived as 3,000 first windows at once, most of which were refused and sent again. [first-windows.md](first-windows.md) has the cure.

## Open: a recipient that takes nothing more

The outside check has seen this twice ([the stall](outside-check.md#the-stall)), and the cause is not known. Two places to look:

- `Credits::next_grant` lets one transfer pass the limit only if all other leased memory belongs to senders in `under_way`. A sender that holds leased memory and wants
  no more is not among those, and is not evicted while it awaits credit.
- After a wipe or a restore, a recipient may hold a whole later message while an earlier one is sent again. `Receiver::step` evicts that one only if the sender's room counts as full.

Sixteen simulated runs, each with a wipe and a restart under three senders of 6 and 8 MiB, did not reproduce it.
