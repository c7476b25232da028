# `revoke` said "Published" while no relay had it

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Within 3 s of a rotation's charter, the old key revoked an office through one that had not heard of it. No relay took the update,
and the seized office went on reading.

**Cause.** The charter reset the list's summary, and the digest left a retired key's entries out. So rosters that differed looked equal.

**Fix.** The list stays in the old key's epoch until the new key's first update, so digests and editions show the difference. After its wait, the
command fails if the charter has retired its key, or the office does not hold the entry.

**Test.** `copies_that_differ_in_what_the_old_key_signed_tell_so_and_can_come_together`, and `tests/bugs/quorums/published_during_rotation.py`.

**Cost.** An edition has one more field.
