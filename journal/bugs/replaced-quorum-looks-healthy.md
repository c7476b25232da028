# Once a lost quorum's relays are replaced, offices report a quorum and a margin that do not exist

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "mail moves on the anchor's word alone, nothing is published, and `doctor` warns of `anchor_alone`." (docs/deployment.md) The margin is given "with the anchor and without". (docs/operations.md)

**Trigger.** An ordinary fault, and the repair that the guide asks for. Two of four operators lose their relays and replace them. The delegate has not yet run `attest-stopped`.

**How it shows.** 0 of 24 relays have a quorum. But `doctor`, at the anchor and at a field office, drops its warning, finds nothing wrong, and says "mail outlasts the loss of 2 more operators, or 1 with no anchor". `splitmesh_quorum_in_reach` is 1. A restart of the anchor then stopped all mail. So nothing at an office tells the delegate that the step is still owed. 3 of 3 runs. The control passes.

**Cause.** `LinkManager::margin` and `spare_for_quorum` (crates/protocol/src/link_manager/margin.rs) count the roster's present relays, and ignore `say_voters_are_unsettled`. `doctor`'s `roster_stuck` is silent too, since `is_published` stays true over changes that came by a link.

**Fix.** A pong says when its relay is unsettled and also has no quorum. The margin counts no quorum while, of the relays last asked, more than the jammers say so and no more than the jammers do not.
Going by `is_unsettled` alone was rejected: all relays are that for a moment after each replacement, and `doctor` would warn for no reason.

**Test.** `replaced_quorum_looks_healthy.py`
