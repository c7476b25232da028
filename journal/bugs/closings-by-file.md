# A thief's closing travels by file

Found by an independent tester (a model). [A running node](../closings-need-a-quorum.md) holds back a closing that would drop a revocation. Commands that merge rosters did not.

**Fixed: a stopped node.** `roster update` took the closing, said "Took 1 new update", and left the seized key in force. Once a quorum's folders had been given that roster, headquarters followed, and the
revoked office read new mail (`stopped_nodes_take_early_closing`). A node's folder now takes all but such a closing. If it is an honest one, the node gets it from its relays.

**Open: new relays.** An operator's folder takes the closing, and so each relay that it makes refuses the revocation. In one run, none of nine such relays settled, and mail waited.
`doctor` then advises `delegate attest-stopped`, which gives them a quorum, and the revocation is undone (`new_relays_carry_early_closing`). It takes a network with no anchor, and a new key that has not run `take-over`.

| option, none built | what it leaves |
| --- | --- |
| A signer's folder holds the closing back too | An operator's roster seldom has the revocation, so it sees nothing to lose. And it could never take an honest closing. |
| `attest-stopped --office` first adopts what that office holds | The command without `--office`. |
| An office takes a closing that drops a voiding only from the new key | An office that holds an unpublished voiding then waits for `take-over`. |

Commit e37b90db narrows the open leak: `attest-stopped` first adopts what the old key took away. An attesting office that missed the revocation still undoes it. It is not in the tree, and no independent tester has tried it.
