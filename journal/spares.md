# An outbox that delivered mail cannot fill

## The problem

Seven bulletins of 2 MB to 3,000 offices counted 40 GiB and took 644 MB. The page reads without collecting, so nothing ever freed them, and all mail got 507
while every health check was green. There were three faults: a counter kept beside its source, copies that could never go, and no share for each token.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| How to count a shared body | Its length over its recipients; or once, until the last sharer goes | Once. With the first, one absent office holds 8 MiB that count as 3 KB. Usage is derived from the rows at each start, and the model test compares it with the running figure. |
| What gives way | Settle the message; or erase its body and key and keep its row | Keep the row, so that `collected` or `lost_by_recipient` can still be reported. The protocol needed no new state: such a row loads as missing. Such rows count against no limit but their own, a million, past which the oldest are settled. |
| Who picks | The store, inside the accept; or the API, after a refusal | The API. An index of spares would cost each delivery two index writes, and a scan would stop the store's thread. The API scans on a connection of its own, and the log carries the ids, so members cannot differ. A refusal costs one more commit, and frees a 64th of the limit. |

A refusal is not the only need for room: keys, deliveries and a mailbox's parcels have no client to ask. A task looks every 10 s.

## Wrong guesses

- That half of the outbox for each token is a fair share. Most offices write only to headquarters, whose part is a quarter, so one token still shut out the rest. Each now leaves an eighth of that.
- That the task should keep only as much free as marks the outbox full. A mailbox with a small outbox then refused large parcels for good.
- That a spare could be settled as soon as the number of messages ran short. A later loss was then told to nobody, which the outside check found with a small limit.
- Two tests stopped a large file with a small limit for one recipient. Delivered pieces no longer count there, so those tests now pause the recipient.
