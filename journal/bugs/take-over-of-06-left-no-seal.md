# A handover that 0.6.0 closed does not stay closed

**Found by.** An independent tester (a model).

**Promise.** A retired key can take away only until its handover closes, and what 0.6.0 signed means the same after the upgrade.

**How it shows.** In both cases the administrator followed the guide, and `take-over` said "What the old key signs counts no more".

| script | under 0.6.0 | after the upgrade |
| --- | --- | --- |
| `upgrade_wakes_retired_key` | A stolen delegate key is rotated, and the new key later runs `attest-stopped`. | The handover is open at every node. The stolen key revokes an office, whose sends get 403. By the code, the `take-over` that `doctor` asks for adopts that unasked. |
| `office_misses_two_rotations_of_06` | An office is off during `take-over --bring-back` and one more rotation. | It keeps the dropped revocation, and all its mail waits as `no_quorum`. Under 0.6.0 it catches up. |

**Cause.** 0.6.0's `take-over` signed no seal once an office had closed, and its pins have no `sealed_before`. This version relies on both. It drops an office's closing at any attestation of the new key
(`Roster::admit` in `crates/roster/src/update/apply.rs`, and `is_attested_since`). And `would_lose_by` refuses a closing that frees a key, unless the pin calls that key's signer sealed.

**Fix.** Only an attestation by this version reopens a handover, which cures the first case. The second is open. The changelog has the key in force run `take-over` once more, which seals. Taking a pin of 0.6.0 to seal all earlier keys would need no step, but could drop a published revocation, and a stop is the lesser harm.
