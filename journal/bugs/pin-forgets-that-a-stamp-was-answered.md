# A pin forgets that a revocation was answered, and an office that was off brings it back

**Found by.** An independent tester (a model). 0.6.0 passes all three scripts.

**Promise.** Mail for a revoked office goes to its successor, and mail moves while there is a quorum and a safe plan.

**How it shows.** Goma hears of Bunia's revocation and goes off. Bunia gets a successor, the delegate's key is rotated and taken over as the guide says, and Goma returns.

| script | why the pinned entry lacks the revocation's stamp | what follows |
| --- | --- | --- |
| `late_proof_revokes_a_successor` | `--stolen-since` pins the entry from before it. | Goma sends a proof, and every node revokes the successor that the new key has granted. Its sends get 403. |
| `absent_office_keeps_an_answered_stamp` | `revoke --out` was repeated four times, and an entry keeps four answers. | Goma refuses the closing and the seal. All its mail waits as `no_quorum`. Neither the `take-over` that `doctor` asks for nor a fresh export changes its roster. |
| `office_misses_a_theft_under_06` | `--stolen-since`, under 0.6.0, which had no proofs. | After the upgrade Goma refuses the closing, and [there is no seal](take-over-of-06-left-no-seal.md). All its mail waits. |

**Cause.** A closing drops the statements that answered the stamp, so the new key's entries do not repeat it. `missed_by_pin` (`crates/roster/src/rotation/proof.rs`), `seal_drops_published` and `frees_a_key_of`
each take the stamp for a revocation that the rotation missed, though the pin has voided the very key that it names.

**Fix.** All three ask one question, `Pinned::accounts_for`: has the pin voided each key that the statement names, and does it leave no key in force that the stamp could mean? We did not take the tester's guess of a mark in the pin, which would need another format and not help pins of 0.6.0. The price: where a pinned entry already has four answers, a missed revocation that names only a former key now counts as answered at its holder too.
