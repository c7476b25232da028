# An upgrade after a power cut said that the members' databases differ

**Found by.** An independent tester (a model) who cut the power of members of 0.5 under load, and then upgraded them.

**How it showed.** In one of two runs a member logged the error "the members' databases differ and no majority agrees, so this member stops". It then copied the database and served, and nothing was lost.

**Cause.** The member that applies the end of the earlier log kept a digest for each of those entries, and testified to them. Another's database stood at one of them, with the digest of 0.5.

**Fix.** That member compares none of those entries but the last, and says of the others that it has forgotten them. By reading, two members at one place could also have outvoted it, and undone its work.

**Test.** `tests/bugs/upgrades/replay_is_called_a_dispute.py`. It is a race, which showed in 6 of 10 runs before the fix.
