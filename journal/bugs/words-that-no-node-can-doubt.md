# Three words that no node can doubt

Found by a reader of the manual (a model). [A seized anchor](../roster-proofs.md#a-seized-anchor) and [a retired key whose handover is open](../roster-proofs.md#a-retired-key-revokes-while-its-handover-is-open) cannot be helped.

## A delegate that is restored from before its first enrolment

**How it shows.** Its next enrolment attests one rebuilt side of a split as the first voters. That side has a quorum, and hears of no later revocation.

**Cause.** Any folder that knew no office founded the network, unasked.

**Fix.** `key new` writes a file that holds its own time of birth, and the first enrolment removes it. No copy has that time, so a restored folder enrols the office and founds nothing. It prints the `first-voters` command for a network that is truly new.

| design | verdict |
| --- | --- |
| The root signs the founding, or it always takes a command | Not built. The steps of 0.6's guide would give a network that moves no mail. A root can be restored too. |
| Nodes that meet two foundings go by the earlier fleet | Not built. The restored one can be the earlier, and need never meet the other. |
| Both stop | Not built. One slip would stop the true network. |

**Cost.** A folder that was moved to another disk, or made by an earlier version, takes that one command at its first enrolment.

**What is left.** [The original folder of a copy](new-delegate-founds-again.md) still founds unasked. A snapshot of the whole disk keeps the time of birth. That is [the same as a false `first-voters`](../roster-proofs.md#first-voters-on-one-side-of-a-split). A file system that keeps no such time is judged by the inode's number, which a restore can reuse.

**Test.** `quorums/restored_delegate_founds_again.py`
