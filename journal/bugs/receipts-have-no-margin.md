# Two replaced relays void the proof of a revocation

**Found by.** An independent tester (a model).

**Promise.** A voided key stays void. The README knows this leak, with no test, but says that it takes "many" replaced relays.

**How it shows.** With no anchor, HQ publishes a revocation and goes off, and the relays are restored from before it. Two of 48 are replaced, and the delegate's key is rotated.
HQ returns and gives no proof, and the seized office reads another's new mail.

**Cause.** By reading, `on_receipt` (`crates/protocol/src/links/receipts.rs`) stops collecting at the first bare quorum. So the spares that `best_of` would keep "since relays leave" are never gathered.

**Fix.** An office gathers two receipts for each vote, and says "Published" once it has them, or no linked relay is left to ask, or 4 s after a quorum's. Saying it at the first quorum would not do: the office may be switched off at once.
After each change of the lists it replaces those of relays that have left, where it used to wait until it had lost the quorum. It keeps the old ones too, up to 400, since a pin lists the relays of the root's file, which may be days old. A proof takes those that its pin lists.

A proof by fewer receipts than a quorum's would be simpler, and was rejected: a retired key could then revoke through one cut-off side.

**Cost.** Twice the receipts. A jammer can delay "Published" by 4 s. An office that is off still loses its proof once over half of its relays are replaced, which at 5% an hour takes most of a day.

**Tests.** `little_churn_voids_a_proof`, which showed it in 6 runs of 10, and `receipts_of_relays_that_have_left_still_prove_to_a_pin_that_lists_them`.
