# Telling an office's own mail from a thief's

## The problem

A receipt names positions. A thief of the sender's key could put other mail at those positions, and the true mail then read `delivered` ([the bug](bugs/weak-27-thief-forges-receipts.md)).

## Options

All but the last were tried only on paper.

| option | why not, or why |
| --- | --- |
| A salted running digest of the content in each ack | The sender must hold the same digest, so it needs a durable one for each queue and a hash in each row. The two differ honestly after any skip, and after a rollback at either end, so each needs a rule, and a wrong rule fails honest mail. |
| Make the incarnation a hash of a key that signs its mail | It needs no state, and the thief's mail would be refused. But a recipient cannot tell a random incarnation of 0.5 from such a hash, and a pattern that told them apart would leave 48 bits. |
| Refuse mail whose password differs from the queue's first | The true mail would arrive, unless the thief came first. That case needs the ack's hash all the same, so this is an addition, for later. |
| A password in each message, and its hash in the ack | Kept. It is the same for all of a start's mail to one recipient, so skips, forgetting and rollbacks do not change it, and it says nothing of any content. |

The secret is stored with the start. So a start of 0.5 has none, and its mail is not checked: the thief cannot claim that of a later one, since the sender decides.

The ack's hash covers all the incarnation's queues. The first draft had one for each queue, and then a thief's message in another channel could shut out the true one with the same id, unseen.

The second had a list of incarnations in each conversation, which broke two limits on idle memory by 19 and 60 bytes. Now the cursors compare theirs when one changes.

The ten more bytes made `an_honest_sender_with_50000_messages_one_share_short_slows_nobody` fail, at 61 ms against 21. Bodies of 70, 80, 90, 110 and 120 bytes all passed. The first guess was a stale
grant. In truth the bystander's message now tipped the recipient into spilling, that one job held over a quarter of its memory, and for 20 ms it took its disk to be behind and closed every window. One job no longer counts so.

## Costs and limits

- 10 bytes in each payload and about as many in each acknowledged queue.
- After a theft, all further mail of that start to that recipient fails with `maybe_delivered`, though it may arrive.
- A thief who has copied the store knows the secrets of the starts so far. A plain office draws the next at random. Members derive theirs from the store's key, since all must apply the same.
  A digest of the content would hold against that thief too.
- Passwords have 64 bits, so a thief who can do 2^64 hashes within one start can find one.

Version 0.7 adds [digests](digests.md).
