# A thief's closing travels by file

Found by an independent tester (a model). [A running node](../closings-need-a-quorum.md) holds back a closing that would drop a revocation. Commands that merge rosters did not.

**Fixed: a stopped node.** `roster update` took the closing, said "Took 1 new update", and left the seized key in force. Once a quorum's folders had been given that roster, headquarters followed, and the
revoked office read new mail (`stopped_nodes_take_early_closing`). A node's folder now takes all but such a closing. If it is an honest one, the node gets it from its relays.

**Narrowed: new relays.** An operator's folder takes the closing, and so each relay that it makes refuses the revocation. In one run, none of nine such relays settled, and mail waited.
`doctor` then advises `delegate attest-stopped`, which gives them a quorum, and the revocation was undone (`new_relays_carry_early_closing`). It takes a network with no anchor, and a new key that has not run `take-over`.

| option | what it leaves |
| --- | --- |
| A signer's folder holds the closing back too | An operator's roster seldom has the revocation, so it sees nothing to lose. And it could never take an honest closing. |
| **`attest-stopped` first adopts what its office holds** (built) | An office that missed the revocation. |
| An office takes a closing that drops a voiding only from the new key | An office that holds an unpublished voiding then waits for `take-over`. |

Only the old quorum showed that a closing drops nothing published, and an attestation gives that quorum up. So the new key first signs the voidings itself, which no closing drops.
It reads them at the office, since its own folder may have the closing (`attesting_key_has_early_closing`). It cannot decide on a successor or for an operator, and then refuses
(`attestation_waits_for_take_over`). The cost: a thief's voidings since the draft are adopted too, and only the root can then bring those offices back.

**Open.** Through an office that missed the revocation there is nothing to adopt, and its holders then drop it (`attesting_office_missed_revocation`).
The third option would keep it at those holders, but the attesting office would still be confirmed without it.
