# Epochs

## The problem

A recipient must not take mail of an ended incarnation after later mail. When the sender's store has never heard of the incarnation that
the recipient last had mail from, either may be the older. [The earlier answer](order.md) had three proofs, one of them the kernel's uptime.
None held across a reboot, so the ordinary case failed honest mail as `superseded`: replace a disk, write, switch off for the night.

## Options

| option | verdict |
| --- | --- |
| Deliver unless it is provably older | Breaks promise 4. |
| Order by network time | A promise would rest on clocks. |
| Claim an epoch at every start | Every start of 3,000 offices would go to 3,600 nodes. |
| Claim one only for a store that is new, restored or found to be old | Chosen. |
| The same, but only once mail has waited | Saves little, and a crash before the claim fails the mail again. |

None but the chosen one was built.

## What the design did not say

**The first store needs no claim.** If every new store claimed, a new network's 3,000 offices would cost each node 3,000 signature checks
and 400 KB. Whatever creates an office's key leaves a marker, and the first start takes it as epoch 0.

**The recipient keeps a ceiling, and not the queue's own epoch.** An incarnation on an old disk can deliver mail of epoch `e` while `e + 1`
exists. If the recipient kept `e`, a later restore of the `e + 1` disk would pass for newer. So an offer carries the highest epoch that the
living incarnation knows of, and the recipient keeps the higher of that and its own roster's. An offer made before the relays agree on the
roster carries none, which counts as the highest possible.

**An epoch counts only once the relays hold it.** Otherwise a later incarnation might never hear of it. This rests on the roster's gossip
reaching the same office's relays between two starts. It is the one place where order depends on something other than the two disks, and
it matters only after two disk replacements.

**Mail must wait for the claim.** At first a store accepted mail at once. The outside check wiped a sender and killed it 1.15 s after its start,
with its relays up and the claim not yet confirmed, and 27 honest messages failed as `superseded`; uptime had ordered those. Reporting the claim in the
status would have left the fault with the user. So a send now waits for it. The wait is bounded, since an offline office must accept mail, and is longer
once relays answer, since a thin link needs 5 s for its first links alone.

**A copy can be noticed.** A folder that was copied back by hand is no `restore`, but its files have new inodes. The store compares them,
and claims an epoch if they differ. That proves only that a disk may be stale, never that it is fresh.

## What was lost

A disk snapshot that is rolled back in place, followed by a restart before any peer is reached, used to be ordered by uptime if the machine
had not rebooted. That mail now fails as `superseded`. We took that for one mechanism in place of three.
