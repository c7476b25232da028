# A rotation of 0.5 lets the first voters be stated twice

Found by an independent tester (a model), and fixed (`old_rotation_repeats_first_voters`).

The root signs a rotation of the delegate under 0.5, and it is handed in after the upgrade. In a later cut, one side adds 18 relays, and the new key runs `first-voters` there.
That should sign nothing. It gave the side a quorum, and 70 s after "Published" the revoked office read new mail. A restored delegate did the same with files (`restored_delegate_repeats_first_voters`).

**Cause.** A rotation erased the attestation, and one by 0.5 has no pin to show that it may have done so. Only the command checked, and nodes took a second statement like any attestation.

Only the last option was built. The others fell by reasoning.

| option | what it leaves, or costs |
| --- | --- |
| Refuse after any rotation | Every network that rotated under 0.5 needs `attest-stopped`. A restored delegate still signs. |
| The roster keeps a retired key's attestation | A restored delegate that asks no node still signs. |
| A node also refuses a second first statement | New relays take it, and vouch to the office. |
| **It also disbelieves relays that took one** | Five bytes in each pong. |

**Fix.** A first statement has version 0, so any attestation outranks it, and a roster takes it only if it holds none. A rotation leaves the attestation there without force, and exports and syncs carry it.
Every attestation repeats a short hash of the first voters. A pong names that hash while its relay goes by a first statement, and counts for nothing at a node that holds another.

So the command no longer refuses after a rotation by this version, and a new key can state the first voters (`upgrade_with_lost_delegate_key`).

**What is left.**

- A second statement still founds a quorum for offices that never heard the first, among relays that never did. Their disks are those of a network that has yet to take the step.
- Nodes that took different first statements disbelieve each other until `attest-stopped`, and log it.
- A rotation after the statement, but before the relays have run with it, still takes `attest-stopped`. Their rosters then look like those of a side that was built afresh.
