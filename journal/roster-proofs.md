# What no design of the roster can help

Each case has two histories that the deciding nodes cannot tell apart, and a promise on each side. Tests in brackets are expected to fail unless said otherwise.

## A seized anchor

| history | promise |
| --- | --- |
| Eight operators are out, for any length of time. The anchor runs, and nobody touches a key. | Mail moves through any outage that spares a running anchor and a safe plan. |
| Those eight are cut off, with the delegate. The anchor is seized, runs unchanged, and is revoked on the far side. | Nobody writes to a revoked key. |

No frame crosses the cut, so every node on the anchor's side has the same inputs in both, for ever. What sends in the first sends in the second (`a_seized_anchor_keeps_no_office_on_the_old_rules`).

- **A bound, which a person renews,** stops the first history at that bound. The promise needs no person, and the delegate's key may lie beyond the outage.
- **A second party** on the anchor's side sees the same in both. One beyond the cut is silent in both.
- **Withholding "Published"** changes nothing on the anchor's side.

The agency has the choice already: with no anchor named there is no such leak. And one roster file at any office of that side ends it (`one_file_at_any_office_ends_a_seized_anchors_side` passes).

## Only the anchor's process restarts

| history | promise |
| --- | --- |
| In an outage, the process stops, and starts again. | Mail should move. |
| In a split, it stops. A standby copy runs on the far side, a revocation is published, and the standby stops. The first starts again. | A published change holds everywhere within two minutes, and an anchor that restarts whole is silent until a quorum is back. |

The first machine's disk and shared memory are the same in both, so a note in `/dev/shm` resumes the duty in both. Nothing is seized, and no two copies run at once.
`an_anchor_whose_standby_has_served_meanwhile_confirms_no_old_rules` passes, and shows that an anchor which resumes confirms the old rules there.

A note that lasts for seconds would be safe if every start without one held publication up for as long. That helps only a restart within those seconds, delays a revocation after every reboot, and still ends the promised silence. It was not built.
Members carry the duty through restarts.

## A retired key revokes while its handover is open

| history | promise |
| --- | --- |
| The delegate revokes a seized office while the draft is with the root. A relay takes that, and then the rotation. Every office with receipts is off. | A voided key stays void, and only the root brings it back. |
| The relay takes the rotation. A thief then signs the same bytes. | A retired key should have no power. |

The roster depends only on the set of statements, not on their order, and the sets are equal. A relay that was off, and is handed both in one file, does not even see an order.
So the key is void in both or in neither (`a_retired_key_revokes_nobody_while_its_handover_is_open`).

We tried letting a retired key's statements count only by a proof. That test then passed, and 14 others failed, among them `any_order_of_the_same_statements_gives_one_roster_and_no_key_back`.

## A thief has a retired key and a quorum of its time's relays

In one history a revocation is published, with a quorum's receipts, the relays are restored, and the pin misses it. It must pass the seal (`closing_shuts_out_published_revocation` passes).
In the other a thief has copies of those keys from that time, and signs the same bytes (`a_thief_of_a_retired_key_and_of_a_quorum_of_its_relays_revokes_nobody`).
Keys that relays erase at a rotation would not help against copies from before it. The thief has more lying relays than the policy allows, and can only take away.

## An office misses a revocation that its relays have lost

If no holder is in reach, every node that the office hears is as in a network where nothing was revoked, and there its mail must move.

If a holder is in reach but has no receipts from the pin's relays, it shows only signatures by keys that are retired or replaced. A thief of those and of one office can show the same after the handover has closed,
and must be refused, since a retired key takes away only until then (`a_revocation_whose_relays_were_all_replaced_before_the_pin_passes_a_seal`).

## An office misses two rotations of 0.6

It holds the first key's revocation, and meets two pins that lack it, and a closing. 0.6 has erased the second key's seal.
Either that key brought the office back, and mail should move, or restored relays had lost the revocation, and this office is its last holder. There a voided key must stay void.
So only the key in force can say, by `take-over` (`office_misses_two_rotations_of_06`).

## One side of a split still runs 0.5

No code of this version runs there, and no frame reaches it. The upgraded side sees the same whether the far side has added relays or is off. In the second history it must publish with a quorum.
And the far side would write to the seized key even if it did not (`side_of_05_has_its_own_quorum`).

## First voters on one side of a split

| history | promise |
| --- | --- |
| A network has never had voters, and some relays are out. The delegate founds it. | Mail moves with up to four of twelve operators out. |
| Those relays are cut off, and have voters, of which no disk on the delegate's side knows. | No split leaves a quorum on both sides. |

Every disk and frame on that side is the same (`first_voters_that_are_stated_again_give_a_rebuilt_side_no_quorum`). To wait for every relay ever listed would let one dead relay or jammer stop the founding for good.
A second signer is one more disk, which knows of the voters or does not.

## Relays have forgotten their voters, or too many have left

Over a third of the voters that the relays know of are silent, and their slots have new holders. Either they were replaced in good order, or they run beyond a cut, and publish there. No split may leave two quorums, so mail waits
(`forgotten_voters_wait_for_the_delegate` and `forgetful_side_founds_itself` pass).

Before a network's first start nobody has a record. Later, an office's copy of `voters` would be that office's word, and a stolen office on the rebuilt side can give the same.
Signatures of the relays that left would be by keys that nothing guards any more, and their operator has them.

The same holds if no more relays than there are jammers had settled a later fleet before its voters left: to the others, their word is that of jammers on a rebuilt side.

## An honest office needs the waiver

| history | promise |
| --- | --- |
| An office is switched off, and starts after its relays were replaced. | Its audit should pass. |
| It ran in between, and keyed a message that never arrived. Its disk was then put back. | An export fails if its office may lack ledgers. |

Its disk, every present relay and every recipient are the same. For a crash, take a snapshot of the running office, and let the lost message's first shares reach only jammers or relays that then leave.
To rule that out, seven honest relays must have stored the news of each keying before its first share leaves. That is a round trip and a sync for every message, and [a lighter form](unwitnessed.md#the-audit) already broke the bound on waits.

## A referee's verdict

An independent tester (a model) tried to refute this: two proofs fail, and one covers less than it claims. None of the designs below was built.

**The anchor's process: it fails for a quick restart.** The note that lasts for seconds beats it. If the first copy resumes within that time, the standby has not yet published, or else both run at once. A supervisor's restart is that quick.
Its costs break no promise that protects a user: the silence is only a limit, and a revocation's two minutes count from "Published". For a longer stop the proof holds, unless a term is bound to hardware that no copy shares
(`anchors_process_restarts_in_an_outage`).

**The waiver: it fails where only the process crashed.** The two histories differ in the machine's memory. A count of keyings in `/dev/shm`, written before their shares leave, outlives the process and is not put back with the disk.
If it matches the store, that start is as good as one after a clean stop, and it costs no round trip or sync. Members keep such a note already. The proof holds for a power cut, and for days off (`killed_office_needs_the_waiver`).

**First voters: it holds for a person's false word.** It does not excuse a founding that nobody asked for, of which [two were left](bugs/new-delegate-founds-again.md).

The others hold. A second anchor, or a lease from the delegate, stops mail in an outage that the promise covers. A date in a retired key's statement is its thief's to choose. Relays that sign a farewell help only if they leave in good order.
