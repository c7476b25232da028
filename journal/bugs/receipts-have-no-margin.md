# Two replaced relays void the proof of a revocation

**Found by.** An independent tester (a model). It is open.

**Promise.** A voided key stays void. The README knows this leak, with no test, but says that it takes "many" replaced relays.

**How it shows.** With no anchor, HQ publishes a revocation and goes off, and the relays are restored from before it. Two of 48 are replaced, and the delegate's key is rotated.
HQ returns and gives no proof, and the seized office reads another's new mail.

**Cause.** By reading, `on_receipt` (`crates/protocol/src/links/receipts.rs`) stops collecting at the first bare quorum. So the spares that `best_of` would keep "since relays leave" are never gathered.

**Fix to try.** Say "Published" at the first quorum, but go on collecting until each vote has two receipts.

**Test.** `little_churn_voids_a_proof` showed it in 6 runs of 10. It depends on which relays answer first.
