# Three words that no node can doubt

**Open.** Found by a reader of the manual (a model). Each now has a test that is expected to fail. No fix was built: the reasons below are arguments, and only the first amounts to a proof.

## A delegate that is restored from before its first enrolment

It attests one rebuilt side of a split as the first voters. That side has a quorum, takes the older offices from any roster, and hears of no later revocation.

Until it meets an older roster, every disk and frame on that side is the same as at a true founding, which must succeed. Once it has met one, it holds two first statements under one key, as the true side does, and nothing orders them but the signer's clock.
Stopping both would let that slip stop the true network too. So it takes a second person's word: the root would sign the founding. That adds a step to every deployment, and a root that is asked twice has the same problem.

**Test.** `a_delegate_from_before_its_first_enrolment_gives_a_rebuilt_side_no_quorum`.

## A seized anchor

It keeps the relays that are cut off with it on the old rules, though its revocation is "Published".

That side sees the same as in an outage of all the others, which mail is promised to outlast. A limit on how long the anchor alone confirms would bound the leak, and stop the mail in each longer outage. Two anchors of three would end it, and are a new design.

**Test.** `a_seized_anchor_keeps_no_office_on_the_old_rules`.

## A retired key whose handover is open

It can revoke any office until the closing, which normally follows within seconds. That stops mail and leaks none, and `--bring-back` undoes it.

Taking only revocations with [a proof](receipts-have-no-margin.md) would end it. But a published revocation would then be out of force while its holders were off, which trades a stop for a leak.

**Test.** `a_retired_key_revokes_nobody_while_its_handover_is_open`.
