# A member that replays the log frees blocks that it still lists

**Found by.** An independent tester (a model), on real processes of 0.4.0.

**How it showed.** One member's `data` went back by four seconds, so it caught up from the log. The other two disks were then wiped in turn,
each at `failures_to_spare` 1. Between 2 and 36 accepted messages failed as `corrupt`.

**Cause.** A commit listed new blobs entry by entry, and unlisted freed ones only at its end. Live, a block is used again only after a sync,
so the two never share a batch. In a replay they do: "A freed at O, B written at O" reached the holder as name(O), free(O). The holder kept
a set of blocks, so O was free while B was listed. New mail C took O. The scrub struck B, which freed O again, and C was zeroed after the
member had been verified.

**Fix.** Two changes. The store unlists after each entry, which also makes the catalog that a `Damaged` report meets the same at every
member. And the holder counts the listed blobs on each block (`Claims`), in place of a special case for one kind of overlap. The count
matters beyond the replay: a store that 0.4.0 has harmed in this way may list two blobs on one block today, and striking the lost one must
not erase the other.

**Test.** `tests/bugs/members/k1_replay_frees_a_listed_block.py`, with and without `--keep-bodies`, and
`a_block_that_two_listed_blobs_share_is_free_only_once_both_have_gone` in `crates/placement/src/holder.rs`.

**Cost.** None that we know of.

**Tried or weighed.** Either change alone would pass the script. The order alone leaves harmed stores at risk, and the count alone leaves
the members' catalogs depending on where their batches end.
