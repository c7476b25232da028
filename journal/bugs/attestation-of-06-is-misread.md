# An attestation by 0.6.0 is misread, so every export is refused

**Found by.** An independent tester (a model). It is fixed, and was in no release.

**Promise.** What an earlier release has stored or signed means the same after the upgrade.

**How it shows.** Every network that 0.6.0 founded has an attestation. Its exports and drafts are refused: "the update is not signed by the delegate of this network". So are those that the upgraded nodes make.
The root cannot sign, and a new office cannot take its roster. Nodes mostly start, since they check no signature in their own file. In 2 of 20 networks of twelve operators, that file could not be read either.

**Cause.** Commit 0b829b3f put `founding` into the middle of `Attested` (`crates/roster/src/voting/attestation.rs`). It is read from the first bytes of the voters' hash, which shifts all that follows. A node then writes the misread value back.

**Fix.** A statement with no founding keeps 0.6's bytes. One that has a founding begins with an epoch of zero.

**Test.** `exports_of_06_are_refused`.
