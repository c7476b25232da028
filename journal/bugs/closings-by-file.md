# A thief's closing travels by file

Found by an independent tester (a model). [A running node](../closings-need-a-quorum.md) holds back a closing that would drop a revocation. Commands that merge rosters did not.

**Fixed: a stopped node.** `roster update` took the closing, said "Took 1 new update", and left the seized key in force. Once a quorum's folders had been given that roster, headquarters followed, and the
revoked office read new mail (`stopped_nodes_take_early_closing`). A node's folder now takes all but such a closing.

**Fixed: new relays.** An operator's folder takes the closing, and so each relay that it makes refuses the revocation. In one run, none of nine such relays settled, and mail waited.
`doctor` then advises `delegate attest-stopped`, which gives them a quorum, and the revocation was undone (`new_relays_carry_early_closing`). It takes a network with no anchor, and a new key that has not run `take-over`.

Now [no node takes such a closing, and an attestation reopens the handover](../closings-give-nothing-back.md).
