# Only a bad body fails a message

## The problem

"This sharing cannot go on" had three outcomes. Lost lanes and an erased key gave a [rescue](rescues.md). A ledger that failed new rules gave the message up as
`policy_tightened`, and an unreadable key or ledger as `corrupt`. So [a routine change of policy](bugs/tighter-policy-loses-delivered-mail.md) quietly took away every spare,
[a mailbox dropped held mail](bugs/tighter-policy-drops-held-mail.md), and [one bad page](bugs/bad-key-or-ledger-fails-sound-mail.md) failed sound mail.
The simulator had seen the first many times. Its checker took tighter rules for a good cause of failure, and no longer does.

## The design

A message knows that it was keyed, apart from whether its sharing can be read. If it cannot, or its ledger fails the check, the message's next keying is a rescue.
The old ledger gets no permit, so it sends nothing more. The new sharing has its own key, so it adds nothing to what relays saw of the old one.

| option | outcome |
| --- | --- |
| Wait for a restart to mend a bad page of ledgers | Not built. It does nothing for keys, which have no parity, or for tighter rules. |
| Check every ledger as it is loaded | Not built. The rules can change while a message is in memory, so the check at its launch is needed anyway. |
| Rescue when that check fails | Chosen. |

## Costs

- Mail that is under way when the rules tighten is sent again whole, and waits if there is no safe plan. One test of 8 MB on a thin link had settled by failing its
  message. It now has to wait for the delivery, under the wasteful plan that its merger leaves.
- A message that has had 255 rescues fails as `stranded`.
- A member still takes a bad page of its own database for its own fault, and waits.
- A body that differs from what was keyed, under a sound checksum, still fails the whole of its train. A rescue would send the wrong bytes, and the split does not say which they are.
