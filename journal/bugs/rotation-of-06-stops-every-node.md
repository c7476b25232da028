# A rotation by 0.6.0 stops every node after the upgrade

**Found by.** An independent tester (a model). It is fixed, and was in no release.

**Promise.** What an earlier release has stored opens whole, and an upgrade keeps queued mail.

**How it shows.** A delegate's or an operator's key was rotated under 0.6.0. After the upgrade no relay or office starts: "not a whole roster file (an update cannot be read): get a fresh copy".
Every copy has that charter, so none helps. Signers' folders and signed drafts fail alike.

**Cause.** Commit 0b829b3f added `Pin::sealed_before` and `Page::relays` (`crates/roster/src/rotation/pin.rs`). Postcard has no optional fields, and the file's format is still 2.

**Fix.** The root has signed those bytes, and a pin names its pages by hash, so they cannot be converted. `rotation/encoding.rs` keeps them, and has the new fields in new variants.

**Test.** `rotation_of_06_stops_every_node`.
