# A retired key's revocation outruns the closing

Found by an independent tester (a model) when `rotation_and_reissue_as_one` failed on a busy machine, and fixed (`late_revocation_outruns_closing`).

An office was handed the retired key's revocation just after "Published", before the closing had reached it. Since [a holder takes no closing](../closings-give-nothing-back.md), it kept that revocation.

**Fix.** `roster update` first lets a running office come level with its relays, if the file is from before a rotation whose handover is open there. With no quorum that can take a minute.
A node that is stopped, is cut off or has not heard of the rotation still keeps such a revocation until `take-over`.

With ten runs side by side, `rotation_and_reissue_as_one` failed 19 times in 77 before the fix, and never in 100 after it.
