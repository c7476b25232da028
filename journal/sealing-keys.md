# Sealing keys are drawn, renewed and erased (K14)

The key that held mail was sealed to followed from `identity.key`. So a mailbox that kept its parcels, and a seizure of their recipient years later, opened them all.

## The decision

An office draws the key, stores it in one row, and publishes it in its profile. It draws the next after a day. It erases the last once the relays have held the new profile for a minute and its mailbox then says that it holds nothing,
or else after a year, which is the longest that a parcel is held. Three rules keep that from costing mail.

| hazard | rule |
| --- | --- |
| A parcel waits at its sender while the key changes | A parcel names its key. The sender withdraws one for a retired key, the mailbox refuses it, and it is sealed again. |
| The recipient lacks the key in its profile: it is new, restored, repaired or rolled back | It draws one of a new *series*. That is part of a sender's route, so all held mail is sealed again. |
| A mailbox says falsely that it is empty | The parcel is dropped, as if the mailbox had dropped it, and the next inquiry finds that. |

A backup has an empty row in its place. A restored store never opened the old store's parcels.

| set aside | why |
| --- | --- |
| A hash chain, which a rollback could follow forward | One old snapshot would open all later mail. |
| A new key after each fetch | Every key goes to every node. |
| One-time keys, left at the mailbox | The mailbox could withhold them, and so choose between no mail and the lasting key. |

**Cost.** 8 bytes in each parcel. Each node gets about 1.4 KB for each renewal. A key serves at least 200 s for each office in the roster, which is a week at 3,000, so that stays under 20 MB a month if all have mailboxes.

## What is left

**Both are seized while the mail is held.** The promise is that mail which reads `held` arrives in its recipient's next shift, with its sender off. Take two histories. In one, the recipient and the mailbox are switched on.
In the other, a thief switches on copies of their disks, and runs the same programs. The first must show the message, and the second has every bit that the first has. A second mailbox only adds a third disk to the same argument.
`no_one_machine_holds_a_message_that_its_recipients_key_opens` stays expected to fail.

**The recipient has not run since the mail expired.** Its disk is then the one that had to open the mail a day earlier.

These are not proved, and could be narrowed at a price: mail stays open from its fetch to its key's erasure, and what 0.5 and 0.6 sealed stays open to `identity.key`, as do the words of rejections for a sender with no mailbox.
Members keep a key in their log until that part is purged.

An independent tester (a model) tried to refute both.

- The first holds against a thief who can still reach the relays. Against one who comes after the revocation, the design below beats it.
- The second fails, so it is an open bug. It assumes that the recipient's disk alone must open the mail. Relays could publish a key for each day, help an office in force to open a capsule,
  and erase that key at the day's end. They would store no mail. `expired_mail_stays_shut_though_its_recipient_has_not_run` is expected to fail.
- A mailbox that is never empty, or never says so, keeps every key alive for a year. One message without room is enough. An honest mailbox could name the keys that it holds mail for.
  `mail_without_room_keeps_no_later_key_from_being_erased` is expected to fail.

**Tests.** The simulator's `sealing_keys`, and the store's `sealing_keys_are_in_no_backup_and_in_no_file_once_replaced`.
