# Two of nine relays are replaced at once, and mail waits

Found by the control of [another test](../stops-without-tests.md).

**Cause.** A relay needs a quorum of every fleet between the settled one and its roster's, and the count took in fleets that cannot exist. It gave an operator of two relays the lead that it has with three.
And it tried two votes an operator while three operators had three relays, though so few votes come only of a second largest operator of that size.

**Fix.** `Quorum::is_met_by` rounds a lead up to the parity of the size that it tries, and allows one large operator where the votes can only be that cap. A single fleet is counted as before.

**Test.** `two_of_nine_relays_are_replaced_at_once_while_the_anchor_is_away`, and `voters_settle_though_one_leaves_just_after_two_have_joined`, which passes since. The model of splits in `crates/roster/src/tests/electorate.rs` guards the other side.
