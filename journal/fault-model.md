# Which bugs are beyond any design

## The problem

Reviewers judged nineteen of the README's entries to be beyond any design, and the bare port joined them. A case may move to the [fault model](../docs/promises.md) only if a rule of the
design accepts it, or if its argument outlives an attempt to refute it. Earlier readers had refuted several such arguments, so the word of whoever made one is not enough.

An independent tester (a model), who wrote none of the code, tried each against 0.6. The designs below were thought through and not built. Two halves of entries were refuted with a script.

| verdict | entries |
| --- | --- |
| Stands | `lone_disk_loses_mail`, `two_disks_of_three`, `k2_unread_damage…`, `plain_founder_serves_offline`, `mail_after_snapshot_superseded`, `a_restored_sender_shares…`, `old_backup_unverified`, `merger_takes_seconds`, `split_takes_seconds`, `nothing_is_keyed_just…`, `unseen_mail_marked_redelivered`, `port_taken_while_down` |
| Stands for what its test shows. What 0.6 added to it can be fixed | `long_deadline_ignores_time_off`, `unanswered_claim_counts` |
| A rule accepts it, though a design could do better | `no_one_machine_holds…`, `restart_waits_for_dead_member`, `two_replicas_that_differ…` |
| Can be fixed, and stays a bug | `slow_clock_after_days_off`, `keys_grow_after_acceptance`, `a_jammer_that_ignores…` |

## Every copy is gone

### [`lone_disk_loses_mail`](bugs/known-12-one-disk-loses-mail.md): stands

**Argument.** An office must accept mail with no link, and then only its own disk can hold it.

**Tried.** Leaving a sealed copy with a mailbox before `accepted` needs a link, as does telling the relays the ids so that the loss is at least reported. With a link, the relays do witness that mail waited.
A second local disk is a mirror below the file system, and moves the case to the loss of both.

### [`two_disks_of_three`](bugs/known-11-more-losses-than-tolerated.md): stands

**Argument.** An office that goes on with one member away has that mail on two disks.

**Tried.** A code over the two that run cannot outlive the loss of both. Waiting for the third while it seems healthy would close the few seconds before a third copy. But a member that has just paused seems healthy too,
so the office either waits for ever or confirms on two. Only refusing sends while any member is away ends it, and that gives up the one loss that three members are for.

### [`k2_unread_damage_is_counted`](bugs/known-2-unread-damage-is-counted.md): stands

**Argument.** A disk does not say when a block goes bad, so any figure is given between two reads. The bad block and the lost disk are two faults.

**Tried.** Reading every copy before `failures_to_spare` is given only moves the instant. A few percent of parity beside each blob would mend the script's one bad sector with no second disk, and is worth weighing.
Damage that is wider than the parity then shows the same loss.

## The disks or clocks are those of an innocent history

### [`plain_founder_serves_offline`](bugs/charters-3-plain-founder-serves-alone.md): stands

**Argument.** The folder is, bit for bit, that of a plain office with no link, which must accept mail.

**Tried.** The other members could call it, if every plain office listened on a members' port. They may be down or cut off with the relays. A mark outside the folder, in the machine or a TPM, goes back with a virtual machine's snapshot.

**Could be kinder.** Once it has a link it stops, and its API with it. The mail that it accepted is still on that disk, and nothing lists it: applications must compare their own records with the office's.
It could stand down as a twin does, and go on listing that mail.

### [`mail_after_snapshot_superseded`](bugs/known-6-new-mail-superseded.md): stands

**Argument.** The same disks result if this mail was accepted first, set aside, and copied back after later mail had gone. Delivering it would then break send order.

**Tried.** Delivering under a new id, or with a mark, still breaks the order. The boot's id and clock order two starts within one boot, but a snapshot's rollback is a new boot. Dates with no link are the local clock's word.
Refusing the send needs the office to know of the rollback. The failure is reported.

### [`a_restored_sender_shares_no_message_a_second_time`](bugs/weaker-21-cap-for-each-sharing.md): stands

**Argument.** The restored store never had the first key, and cannot know that there was one. The two sharings are independent, so nothing leaks.

**Tried.** Asking the recipient first fails when too few shares arrived for it to know. Asking the relays tells only that something was keyed, and the mail must then fail or be shared again.
Storing the key at acceptance, with a ledger that follows from a stored seed, gives the same ledger only if the same relays are up. Two ledgers of one key add up, which is a real leak.

### [`long_deadline_ignores_time_off`](bugs/mailboxes-4-deadline-ignores-time-off.md): stands with no link

**Argument.** "Off for a week, then accepted" and "accepted, then off for a week" leave the same disk, unless a clock is believed.

**Tried.** Believing the local clock if it proves right later fails new mail at a machine with no battery. Letting the recipient judge by `sent_at` believes the same clock. Holding such mail for a person stops all mail after each outage.

**Does not stand with a link.** In 0.6 it is also so for a deadline of 7 days or more, in the 20 s before a crash. There the two histories look alike only because the office does not ask, as it does for a shorter deadline.
See [that bug](bugs/claims-2-crash-hides-a-long-deadline.md).

### [`slow_clock_after_days_off`](bugs/store-14-wrong-clock-hides-from-the-audit.md): can be fixed

**Argument.** The date cannot be known at acceptance, nor corrected later, since a key may already cover it.

**Refuted.** Nothing is keyed or sealed before the office has heard its relays, and it then knows the time. Since [deadlines go by running time](deadlines.md), it also knows how long the mail has waited at least.
So the network's time, less that wait, is a certain upper bound on the acceptance, and the last time heard is a lower one. If the date is put into the envelope at keying, it is never late.
The script's date would then be right to a second.

One doubt is real: a machine that was paused with its clocks, after the acceptance, looks the same. But the office can see that the bounds are far apart, and today it gives a wrong date with no sign.
It could send both bounds, or a mark. The cost is an envelope that is finished at keying, and one field. Nothing is decided by this date.

### [`old_backup_unverified`](bugs/known-32-old-backup-cannot-be-verified.md): stands

**Argument.** Nothing in those files depends on a secret, and nothing elsewhere recorded them.

**Tried.** A live store could vouch for the file, but then no backup is needed. Recipients can vouch only for mail that they have. Restoring with the queued mail held for a person is the question that `restore` already asks.

## The news cannot yet have come

### [`merger_takes_seconds`, `split_takes_seconds`](bugs/known-26-rules-take-seconds.md): stand

**Argument.** The news and a share can cross on the wire, and a cut is known only by a silence.

**Tried.** Asking a quorum before each keying leaves the time between its answer and the share's leaving. Relays that drop shares of an old edition are no help, since the merged owner's relays are the ones that would have to.
More pings shorten the 30 s and cost bytes on every thin link.

**Could be said better.** Both scripts count from "Published", and a command that waited until every relay's word had lapsed would pass them. No share less would leave, so that is no fix. It could say by when the change holds everywhere.

### [`nothing_is_keyed_just_after_too_many_relays_have_fallen_silent`](bugs/weaker-25-plan-just-after-relays-die.md): stands

**Argument.** A relay can die between any check and the share's arrival.

**Tried.** Sending the shares of key first, and binding the ledger only to lanes that answer, is a probe by another name. A larger margin is used up by more deaths. The test is still easier than the argument:
it kills the relays before the send, so a probe would pass it. Passing it that way would not end the case.

### [`keys_grow_after_acceptance`](bugs/disks-2-keys-outgrow-their-room.md): can be fixed, at a price

**Argument.** A key's size is known only when it is planned, and mail must be accepted before that.

**Refuted.** The size is not known, but it is bounded, at about 30 times the message. An office that set that aside would never stop, so no news is needed. It would queue a tenth as much on the same disk, which is why it was not done.
That is a choice, and no proof.

A cheaper way: what fills the disk is the keys of mail that is delivered and not yet collected. Erase those when a key has no room, keep the bodies, and set aside the worst case for one message.
A recipient that then loses its disk needs a second sharing. That leaks nothing, as above, but the design allows one only after a restore, so that rule would have to change. Today the mail waits under a true reason.

## The doubt is real, and is marked

### [`unseen_mail_marked_redelivered`](bugs/known-19-unseen-mail-is-marked.md): stands

**Argument.** "Killed" and "listed, then rolled back" leave the same disk.

**Tried.** A record of each listing in the kernel's memory outlasts a killed process and is not rolled back with a disk. It would pass the script, and do nothing after a power cut or a reboot.
A record at the relays fails for an office with no link, which must still show its mail. A needless mark costs a comparison of ids, and a missing one can have a payment made twice.

### [`unanswered_claim_counts`](bugs/known-17-unanswered-claim-counts.md): stands for a member that dies

**Argument.** The others cannot tell whether its answer left before it died.

**Tried.** Ending the leases of a dead member gives two workers one message if the answer did leave. A short first lease that the worker's next request extends moves the doubt to that request, and harms a slow worker.
Logging "answered" has the same gap before or after it.

**Does not stand for a worker that hangs up.** In 0.6 a claim with no key also keeps its mail if its worker goes during the commit. There is no doubt then: the office lives, and knows that it has written no answer.
See [that bug](bugs/claims-1-hung-up-claim-holds-mail.md).

## A rule accepts it

These three may move because a rule says so. The fault model must not say that no design does better.

### [`no_one_machine_holds_a_message_that_its_recipients_key_opens`](bugs/weaker-20-mailbox-holds-whole-messages.md)

**Rule.** Secrecy from a mailbox rests on a cipher.

**Tried.** With one mailbox no design helps, since the recipient must get the message from it and its own key. Two mailboxes with half each would end the case, at twice the bytes.
Sealing keys that rotate, and are erased, would keep a later theft of the recipient's key from opening a disk that was seized earlier.

### [`restart_waits_for_dead_member`](bugs/known-41-restart-waits-for-a-dead-member.md)

**Rule.** A member cannot tell that its disk is old or empty, so it helps elect no leader that may lack a confirmed write. With three voters, only the dead one can rule that out.

**Tried.** Every earlier way kept its proof on the disk, or rested on a clock. There is a third place. A member can keep its vote and the end of its log in memory that outlasts the process and not the boot, such as a mapped file
under `/run`, and write it before each answer. If a start finds that record, and the disk reaches it, the member knows as much as one that was only paused, and the group already bears pauses.
That would cover a crash, a kill and a restart for new settings, and so pass the script. It does nothing for a reboot, where the argument holds. It needs the rule's premise narrowed, and a run in the group's simulator first.
It has since been [built](testament.md), and only [the reboot](#a-member-reboots-while-a-voter-is-absent-stands) is left.

### [`two_replicas_that_differ_and_both_pass_their_checks_go_on_when_the_third_is_behind_the_log`](bugs/known-40-tie-with-the-third-behind.md)

**Rule.** With no majority, all stop and erase nothing.

**Tried.** An earlier reader's running sum of all rows would name the damaged one. Pages now have checksums, so little is left for it: a write that a disk dropped, a fault in memory, or a bug of ours.
For the last of these, applying the entry again gives the same two answers. Preferring the leader is a guess.

## The rest

### [`a_jammer_that_ignores_a_mute_does_not_bury_a_thin_line`](bugs/known-36-jammer-puts-off-new-links.md): can be fixed

**Argument.** The jammer knows the office's address, so it can fill the line with no link at all.

**Refuted.** No rule accepts this, and the premise fails where lines are thinnest. An office only dials out. Behind a proxy the relay never learns its address, and a carrier's NAT drops what belongs to no connection before it reaches the line.
There the link is the jammer's only way in.

The office need not judge who is guilty. It can stop reading, or close, the few links that bring most of the frames which it has muted, and never more of them than there are jammers. A thief who steers junk through honest relays then costs it that many links,
which the plans bear. A flood of raw packets at an open address is beyond any design, and the [threat model](../docs/threat-model.md) says so. The test shows the other case.

### [`port_taken_while_down`](bugs/known-28-port-taken-while-down.md): stands

**Argument.** When the harm is done no process of ours runs, and the client is not ours: it writes its token to whoever accepts.

**Tried.** Serving no port at all does not stop a client from dialling one. A random port or loopback address shows in `/proc/net/tcp` while the office runs. A token that is new at each start breaks every client, and the squatter still gets the mail.
A process that stays behind to hold the port is gone after a reboot. A firewall rule by owner needs root, as the socket unit does. Only the client or the system can prevent it.

A browser cannot use `api.sock` or ask for the proof, so this includes the staff page of an office that is run by hand with no TLS.

## What the later fixes left

The developers (models) offered these arguments for what their fixes left. An independent tester (a model), who wrote none of the code, tried each by reading. The tester built no design below, so the sizes are estimates.
Some have since been built. [The README](../README.md#known-issues) lists what is still open.

| case | harm to mail | verdict |
| --- | --- | --- |
| A missed bring-back of 0.5 | stops | Stands |
| A repeat of a send of 0.4, after an earlier rename | none | Stands |
| The anchor starts with no quorum | stops | Stands |
| A quorum is gone for good | stops, or leaks on a false word | Stands |
| A member reboots while a voter is absent | stops | Stands |
| The anchor is seized or cloned | leaks | A rule accepts it |
| One of two zones is lost | stops | A rule accepts it |
| More bad pages than the parity mends | loses, and says so | Stands for those pages' own rows. The rest can be fixed |
| Keys are lost with their index | stops | Stands for the lost range. The rest can be fixed |
| A crash hides a long deadline | late | Stands for one round trip. The rest can be fixed |
| A handover is closed early | leaks | Can be fixed |
| New relays found themselves | leaks | Can be fixed |
| An audit passes after a rollback to a quiet spell | misreports | Can be fixed |
| Old mail comes again unmarked | misreports | Can be fixed |
| A member's checkpoint is ahead of its count | can misreport | Can be fixed |
| `sent_at` after a pause | a wrong date | Can be fixed |

### [A missed bring-back of 0.5](roster-last-leaks.md): stands

**Argument.** A thief of the delegate's key can sign the same two statements today, and one set of statements must give one roster.

**Tried.** Taking a bring-back that a node held at its upgrade makes the roster depend on when each node upgraded. The word of a quorum of relays cannot be checked once they have left.
Any other witness is a further signature, and the root's already serves.

### [A repeat of a send of 0.4, after an earlier rename](bugs/lead-key-of-0-4-after-a-rename.md): stands

**Argument.** No disk has the name that the first request gave.

**Tried.** An old roster may lie somewhere, but nothing says so. Answering 202 for any unknown name would accept mail for a misspelt office, and never send it. The 409 is true, and names the first message.

### [The anchor starts with no quorum](anchor.md): stands

**Argument.** Its disk may be from before a published revocation.

**Tried.** The relays on its side remember what it last showed. But in the gap it may have reached the other side, seen a change published, and been put back. A note in memory, as members keep, would serve
a restart of the process and not a reboot. The rule that any start may be a restore accepts that part.

### [A quorum is gone for good](anchor.md): stands

**Argument.** Dead relays and relays that are cut off are both silent.

**Tried.** If the anchor attested by itself after a time, a quorum that was only cut off would go on confirming the old rules. If that quorum needed a lease from the anchor, losing one office would stop the network.
Only a person can know, and so a person can be wrong.

### [A member reboots while a voter is absent](bugs/known-41-restart-waits-for-a-dead-member.md): stands

**Argument.** The absent one may have confirmed mail with it, which its disk has since lost.

**Tried.** A counter in a TPM goes back with a virtual machine. Relays could witness each vote, but members must elect a leader with no link.

### The anchor is seized, or one of two zones is lost: a rule accepts it

The rule on splits names a seized or cloned anchor as its exception. The rule on zones promises the loss of one only with three, and of two neither can tell the other's loss from a cut.
That no command rebuilds a lost zone of two is a gap in the tools.

### [More bad pages than the parity mends](parity.md): stands for their own rows

**Argument.** Any redundancy has a bound, and beyond it every copy is gone.

**Refuted in part.** The rows under a bad interior page are still on the disk, with good checksums. So is all the rest when only the schema's page is bad, and so are the frames after a bad one in `store.db-wal`.
A scan for leaves that no tree and no free list names would take about 150 lines.

**Keys.** A lost key and a new one do look alike. But where the index's other pages are sound, they prove most keys new. Refusing only the lost range would take about 40 lines.

### [A crash hides a long deadline](bugs/claims-2-crash-hides-a-long-deadline.md): stands for one round trip

**Argument.** "Accepted, then off" and "paused, then accepted" look alike until a relay has answered.

**Refuted in part.** That covers a round trip, and the gap is 20 s. After a quiet spell the relays already hear at once how much mail the store has accepted. If they kept the time of that, the next start would have its stamp,
for no further frame and about 50 lines. Holding every answer would close the rest. No rule forbids it, since the mail need not wait, but it would slow a client that sends one message at a time.

### [A handover is closed early](roster-last-leaks.md): can be fixed

**Argument.** Whoever has the root's file and the exporting office's key has all that the honest closer has. If only the new key closed, a rotation alone would retire no key.

**Refuted.** The closer need not be any office that exported. Nothing is published until the anchor holds it, so an honest anchor never closes past a published revocation, and a seized one is already beyond the fault model.
Let an export name its office only if that is the anchor, and send the others to `take-over`: about 15 lines. A network with no anchor keeps the case.

### [New relays found themselves](anchor.md): can be fixed

**Argument.** A quorum of relays that are the first in their slots, and have seen no anchor on duty, has the disks and links of a founding.

**Refuted.** That is so only because nobody signs a founding. The delegate's attestation already names one fleet exactly. If the first voters settled only by that, the code for foundings could go.
The price is one more step in each founding and upgrade. The case needs operators that more than double their fleets during a split.

### [An audit passes after a rollback to a quiet spell](unwitnessed.md): can be fixed

**Argument.** The run can end before the relays hear of its first keying, and waiting for them would slow all mail.

**Refuted.** The audit need not know that a ledger is lost. It need only not pass. That disk looks like a crash, so an export can count every start after a crash as unwitnessed: about 15 lines, and no cost to mail.
More honest offices would then need the auditor's waiver.

### [Old mail comes again unmarked](unwitnessed.md): can be fixed

**Argument.** The links that carry the news can die just as the shares leave.

**Refuted.** With six jammers among the 13 that are told, one dead link is enough. This mail has waited through a quiet spell already, so it can wait for their answers, and new mail pays nothing: about 40 lines.

### [A member's checkpoint is ahead of its count](bugs/lockstep-2-bad-frame-mixes-two-states.md): can be fixed

A bad frame among commits that were copied and not yet counted mixes two states. A checkpoint that holds a read of the last counted commit copies nothing later: about 20 lines.

### [`sent_at` after a pause](bugs/store-14-wrong-clock-hides-from-the-audit.md): can be fixed

**Argument.** A machine that was paused with its clocks cannot know that at the acceptance.

**Refuted.** The doubt is real, but it is not marked. A long pause ends every link, so the office hears the step before that mail can arrive, and its offer can say so: about 30 lines and a field.
A recipient that cuts a date back to its own time knows that it does, and can set `sent_at_is_estimate`.

## What closings and first voters left

The developers (models) offered four more rows. An independent tester (a model), who wrote none of the code, tried them on real processes. Its scripts show the leaks.

| case | verdict |
| --- | --- |
| An office and its quorum lack a published revocation | Stands while no holder is in reach. The rest can be fixed |
| `take-over` through them drops it everywhere | Can be fixed |
| A cut-off side still runs 0.5 | Stands |
| `first-voters` is false | Stands for an office that has had no voters. The rest is fixed |

### [An office and its quorum lack a revocation](bugs/rotation-past-a-revocation.md): stands with no holder in reach

**Argument.** With no holder, the news cannot have come. With one, the disks are those of an honest closing and a retired key's late revocation.

**Refuted in part.** They look alike only because a publication leaves no proof. If each relay signed what it shows, the holder could bring a quorum's signatures from before the rotation, which a thief cannot.
That fails for relays that have left. But restored relays keep their keys, as they do in `relays_lose_revocation_to_closing`, and for new ones the attestation already reopens the handover.

### [`take-over` drops it everywhere](bugs/rotation-past-a-revocation.md): can be fixed

**Argument.** The new key sees just what it sees when it must drop a retired key's late revocation.

**Refuted.** The key cannot tell the two apart, but the office that published can: a late revocation is never published. That office could note what it saw published, and keep it against any seal that does not name it.
It dropped it in silence, and wrote to the seized key. The note has since been built.

### [A cut-off side still runs 0.5](bugs/old-command-adds-relays.md): stands

**Argument.** No code of this version runs there.

**Tried.** Withholding "Published" until every listed relay runs 0.6 lets one dead relay block all revocations, and misses relays that were added behind the cut. It would stop no share there. Nothing in a roster of 0.5 expires.

### [`first-voters` is false](bugs/old-rotation-repeats-first-voters.md): stands for an office that has had no voters

**Argument.** A restore, or a rotation by 0.5's command, leaves the disks of a network that has yet to take the step.

**Tried.** For a restored delegate on a side that never heard the first statement, that is so. Asking every listed relay first fails if one is dead, and misses those that the roster has dropped.

**Refuted for the rotation.** The office and the relays had the first statement, and erased it themselves when they took that charter. Nor need a node that holds one statement take a restored delegate's second. Both are now fixed.

### [A rotation misses a revocation that has no proof](bugs/rotation-past-a-revocation.md): stands where no signature survives

By reading alone. It is beyond any design only if no relay's signature survives, since a holder's bare word looks like a thief's. Every office now collects receipts, and renews them as relays change. The limit on a proof's size is only this design's.

The reader found no way for a proof to give anything. Relays that are restored to before a rotation would sign for the retired key again, so with a quorum of them its thief could revoke past a closing, without their keys.
