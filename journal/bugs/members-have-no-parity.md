# One bad page stopped an office whose third member was down

**Found by.** The developers (models), who had called it a choice.

**How it showed.** The damaged member may not copy the only other one while an absent voter could contest that, so the office stopped. With a bad page at each of three, `repair` gave up mail that a plain office would have kept.

**Cause.** A member dropped its parity when it gained company.

**Fix.** Every store keeps it. A member's syncer brings it up to date before each sync of the database's log, and copies no commit beyond it. A mended database is the member's own, so it still testifies.
A member mends only when it gets no copy: after 10 s at a start, or in the snapshot that it gives itself. Mending reads the whole database while commits wait.

**Test.** `damage/members_with_none_to_copy_mend_their_pages.py` and `a_member_with_company_keeps_its_parity_beside_its_commits`.
`every_member_is_damaged`, `needless_repair_is_outvoted` and `damaged_member_waits_for_absent_one` now delete the parity too, so that their rows are still lost.

**A wrong turn.** At first no member that knew of others mended at its start. That left out one whose last companion is leaving, which an older test showed.

**Cost.** Each frame is summed, and commits wait for a sync of `parity` twice a second. A start sums the whole database after a snapshot, or after a power cut between those two syncs. None of it was timed.

**Left.** Damage beyond the parity, and a bad block of the database's log at a start, [still stop such an office](../members-stops.md).
