# Going on after a restart

**Decision.** The frames of a slow transfer are written to disk as they came, tags and all. After a start the office takes them as it would replays.

## The problem

A transfer outlived a sleep of either office, and not a restart of its recipient. On 384 kbit/s, 8 MiB takes four minutes, and field offices lose power. An office whose power
fails more often than that would never get the message.

## Options

| option | verdict |
| --- | --- |
| Store decoded stripes as the inbox is stored | On 240 links 2 MB is one stripe, so half of it has decoded nothing. It also needs new commands, which members would replicate. Not built. |
| Give the [scratch file](spill.md) a name and a stored key | It holds only what did not fit in memory, which on a thin link is nothing. A hub would pay for a file and a sync for each spill. Not built. |
| Write all that is held at a clean stop | It does nothing for a power cut. Not built. |
| **Append tagged frames to a file for each transfer** | Kept. The tag binds each to its sender, key and sharing, so the disk needs no trust: a lost, repeated, stale or restored file is no worse than a jammer. |

## What keeps it cheap

- Only a transfer with over 384 KiB to come, that has run for a second and will take 5 s more, is logged. The frames of that first second are not kept, and are repaired like any others.
- Appends are not synced. The one sync is the erasure, which overwrites the file's 32 bytes of salt.
- Frames go back through the usual intake, 512 KiB a job, so they are admitted, decoded and spilled within the usual limits.

## What we got wrong

| guess | what happens | now |
| --- | --- | --- |
| A transfer's id survives a restart. | It is a hash of the manifest, which names the stock that it spends. Stock ends with the recipient's start, so the sender begins again under another id. | Logged frames are filed under the id without stock. No test reaches this. |
| A failed message's transfer ends with the next offer. | A sender that has withdrawn its last message makes no more offers, so the file stayed for a day. | At first, an offer that owed nothing ended it. The outside check then found files that no offer followed, after a wipe of their sender. The recipient now asks, and the answer says so. |

## Not built

- Members keep no log. Their conversations move when one stops, and the new owner starts from nothing.
- While a sender still owes other mail, a failed message's file stays until that is through, and for at most a day.
