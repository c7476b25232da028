# `take-over` undid a revocation by the new key

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The old key gave Goma a successor while a rotation was with the root. The successor was seized, and the new key's `revoke` said "Published".
`take-over` then put the seized key in force, and it read the mail that waited. An observer that the new key had removed came back the same way.

**Cause.** The new key's commands went by what was in force. `revoke` voided the pinned key, which was void already, and `observer --remove` saw nothing to sign.

**Fix.** `revoke` and `succeed` also void the keys that wait for adoption, and removing a role that waits is signed. For a revocation from a folder that has not seen the successor,
no grant is adopted that is older than a revocation of its office. That key is not voided, since a rename of a revoked office reads the same.

**Tests.** `tests/bugs/rotations/take_over_revives_revoked_successor.py`, `take_over_undoes_removals.py`, and `a_take_over_adopts_no_successor_of_an_office_that_the_new_key_has_revoked`.
