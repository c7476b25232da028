# Compression, for a sender that asks

**Decision.** The API compresses a body before it is stored, pads it to a power of two, and expands it only for a reader. The envelope has the original length.

## The problem

A form of 1.7 MB in JSON cost 4.8 MB on the uplink, and 0.34 MB when its application gzipped it first. That needs both applications to agree, and shows relays the exact compressed size.

## Where to compress

Only the last was built.

| place | for | against |
| --- | --- | --- |
| At the split and the join | No row changes. | Shares may never change, so every later version would have to compress bit for bit alike. Plans need the length before the split. A train of 4 KB bodies would grow to 8 MiB each at the recipient, outside its credit. Mailboxes need it all again. |
| At acceptance, and expanded at delivery | Readers are unchanged. | The same growth at the recipient, and members copy the long form. |
| **At acceptance, and expanded at each read** | Plans, credit, rescues, parcels and copies know nothing of it. Both disks hold less. | A row has one more byte, for `bytes`. The recipient expands it twice. |

It is expanded once before delivery only to check it. `/v1/inbox/bodies` stops at a message that cannot be read, so a stolen office could otherwise hold up everyone's mail. That check is work which a sender
can ask for, so a body is padded to at least a 64th of its length. A sender's share of the inbox counts the original lengths, which keeps the rules for a file's room as they were.

Padding to a power of two wastes a third on average, and up to half. R2 asks for it, and it only slows someone who can add text to a message.

## Measured

`bench/link_bytes.py`, 120 relays, IP bytes on the sender's uplink: 1.7 MB of JSON rows cost 2.73 MB as they are, and 0.23 MB compressed.
