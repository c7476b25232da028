# Keys outgrew the room that was set aside for them

**Found by.** An independent tester (a model), on real processes.

**How it showed.** On 48 relays, the last pieces of an accepted file of 240 MiB waited as `disk_full`.

**Cause.** [Our own fix](known-4-spares-give-way.md) set 2.5 times the mail aside, a figure that was taken from a comment. Keys take 2.73 times there.

**Fix.** It sets at least 2.8 times aside.

**Test.** None in CI. The tester's script needs a disk of 900 MiB in memory.

**Cost.** An office of a small network queues a tenth less on a full disk.

## With relays down

**How it showed.** With 40 of 48 relays up, keys took about ten times their mail, and accepted mail waited as `disk_full`.

**Cause.** The room went by the roster's count of relays, and not by a plan.

**Fix.** When its number of links has changed, at most once a second, the office plans a large message toward an office with the same links. It sets aside that plan's key, if that is more than the
roster's figure. This also covers an office that asks for few links, and a network of few operators.

**Test.** `tests/bugs/room/keys_outgrow_their_room.py`, which was marked as failing on the code before.

**Cost.** While barely enough relays are up for a plan, the whole queue needs up to 30 times its size free, or sends get 507.

**Tried on paper.**

- Setting the worst case aside always would take 30 times the queue from every office.
- Making no key that is larger than its room keeps the others' room until the relays return. But it stops mail that would otherwise trickle to a recipient that collects, and for good if that recipient has few links.
- Holding the inbox back for the room of keys lets two full offices stop each other for good. As it is, collecting the inbox gives the room back, which the office's own people can do.

**What is left.** A key's size is known only when it is planned, and mail must be accepted with no link. If relays are lost after that, or the recipient has few links, mail on a nearly full disk waits as
`disk_full` until some is collected or freed, and fails at its deadline. Nothing is lost unreported. Only erasing spares could make that room, which is [the older bug](known-4-spares-give-way.md).

**A later reader (a model), on the last argument.** Does not stand, in part. It stands for keys that grow after acceptance. For incoming mail, two
offices stop each other for good only if the inbox is held back without exception. Fix: keep incoming mail out of the room for keys, but always admit
urgent mail, and one message or whole file from a sender that has nothing uncollected. Today's floor still applies. Two full offices then move as long
as they collect, and one sender's backlog cannot take the room of accepted mail. The cost: incoming mail waits sooner as `recipient_full`, so P126's
figure changes. Many senders, or one large file, can still take the room.

**That way was weighed, and not built.** It leaves the open test failing, which has no incoming mail. And on the staff page a letter stays uncollected until it is erased. So an office whose outbox has
filled toward one absent recipient would get no second letter from anyone, and no whole letter of several parts. That is commoner than the bug, and collecting the inbox already ends the bug.

## Spares give up their keys

**What changed.** The argument above rested on a spare needing its key. With rescues it does not: its whole payload can be shared again under a new key and ledger.

**Fix.** When a key finds no room, the keys of spares are erased, and their bodies and ledgers stay. One that its recipient then loses goes as a rescue. So a queue needs room only for the keys of mail that is under way.
The refuter's way, to set 30 times the mail aside, would have needed 60 GiB free for one file of 2 GiB.

**Cost.** Such a spare has a second sharing if it is sent again, and each keeps its cap. Nothing is erased while keys have room.

**What is left.** One key must fit, and mail that is keyed for an office which then stays away keeps its key. A member's store never refuses a key, so members erase none.

**Tests.** `room/keys_grow_after_acceptance.py`, `room/spare_without_key_comes_again.py` and `spares_give_the_room_of_their_keys_to_queued_mail_and_can_still_be_sent_again`.

**Among members, tried.** The last sentence of what is left came from reading. Members that lack room do refuse a key (`member/without_room.rs`). `keys_grow_after_acceptance.py` passed when it was run with three members,
each with 400 MiB free, in two runs of two. It takes 150 s, so CI does not have it.
