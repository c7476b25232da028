# A network of 0.6.0 seems to lack its first voters, and `doctor` has them stated again

**Found by.** An independent tester (a model).

**Promise.** No split leaves a quorum on both sides, even if a side adds relays. Advice that the product prints is safe to follow.

**How it shows.** The network has no anchor, and 0.6.0 either upgraded it from 0.5 or rotated its delegate's key. Whenever an office then lacks a quorum, `doctor` says that the delegate "must run `splitmesh delegate first-voters`", with no word of a split.
The command signs.

| script | what follows |
| --- | --- |
| `doctor_advises_second_first_voters` | A side of a cut that has added relays gets a second quorum. 70 s after "Published", the revoked office reads new mail. If the advice is ignored, it does not. |
| `advised_first_voters_shut_out_an_office` | After a plain outage, an office that missed the rotation still has 0.6.0's attestation. It takes all relays for rivals, and its mail waits as `no_quorum`. |

**Cause.** `Roster::awaits_first_voters` (`crates/roster/src/voting/attestation.rs`) takes a roster with no attestation for one that has never had voters. But relays of 0.6.0 inherited theirs with none, and its rotations erased the attestation.

**Fix.** No advice names `first-voters` any more, which is only a step of the upgrade. A node cannot tell a forgotten step from a side of new relays, so it says to wait out a split, and then names `attest-stopped`, which is a person's word on that. A roster with a pin of 0.6 no longer awaits first voters. `first_voters_are_forgotten` follows the new advice.
