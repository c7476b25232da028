# The upgrade from 0.3 replaced two good copies by the one bad one

**Found by.** An independent tester (a model).

**How it showed.** One bad sector at the member that had applied most lost a message that two other disks had whole.

**Cause.** The others take a snapshot from that member. It carried the content unchecked, and each taker shredded its own file for it.

**Fix.** The taker opens both its own copy of each piece and the one that came, and keeps its own if that is sound and no sound one differs
from it. See [the snapshot](backups-5-snapshot-shreds-good-copies.md).

**Test.** `a_snapshots_taker_ends_with_whichever_copy_is_sound` and the two tests after it in `store/tests/replacing.rs`;
`tests/bugs/upgrades/upgrade_copies_one_bad_block_to_all.py`.

**Cost.** The taker reads and decrypts its unadopted content once.

**What we got wrong, and what is left.** The first version kept any sound copy of its own with the same id and length. A member whose
database has come to differ can have other bytes under one id, so it now compares them. A document changes under its name, and members of
0.3 sealed it under salts of their own, so nothing proves that the taker's version is the source's. A draft that is damaged at the source of
such a snapshot therefore stays damaged: an older version, which might be a revoked token's record, would be a wrong answer.
`a_snapshots_taker_keeps_its_own_draft_where_a_damaged_one_comes` is expected to fail.
