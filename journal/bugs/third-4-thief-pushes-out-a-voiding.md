# Our fix let a thief hide a bring-back behind nine successors

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** The stolen key named nine successors and then the seized key. `reissue --as-in` kept that, though its own folder had the
revocation.

**Cause.** [The fix](rotations-1-next-rotation-revives-a-thief.md) took a full list of former keys for one that knows of every voiding, as nodes must.

**Fix.** A signer takes only a voiding that is really listed as known. And any change of the former keys since the trusted roster shows that the key
was voided meanwhile.

**Test.** `tests/bugs/rotations/thief_pushes_out_voiding.py`, which failed before.

**Cost.** None.

**What is left.** By reading, a thief who then writes the trusted entry again, letter for letter, leaves no trace, unless the signer's folder has the
revocation. That is [the limit of eight former keys](roster-9-restored-delegate-hides-its-fork.md).
