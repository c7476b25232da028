# Three gaps in what a retired key can do

Found by an independent tester (a model) in [the new rule for closings](../closings-give-nothing-back.md), and fixed. That rule's author had noticed the first.

| script | bug | fix |
| --- | --- | --- |
| `retired_key_undoes_its_removals` | While its handover was open, a retired key gave back a role and a relay's slot, though their removal was published. Its later statement overtook the earlier one. | A node takes no statement of a retired key that gives more than is in force. A signer's folder drops those that its office refuses, since `take-over` otherwise gave both back. |
| `absent_office_misses_two_rotations` | An office was off while `take-over --bring-back` dropped a revocation, and until an office had closed the next rotation. That closing erased the seal, so it kept the revocation, and its mail waited. | A closing is judged without the keys that the root's pin calls sealed. |
| `attestation_wakes_retired_key` | `attest-stopped` let a retired key revoke again, and did not say so. | It asks for `take-over`. The old key can still revoke until then, as designed. |

A node that never had the removal still takes the retired key's later statement, and differs from the others until `take-over`.
Keeping each overtaken removal would end that, at up to twice the statements for a fleet with churn. It was not built.
