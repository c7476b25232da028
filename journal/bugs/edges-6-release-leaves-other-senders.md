# A release gave 204 and left some senders' mail leased

**Found by.** An independent tester (a model).

**How it showed.** One claim had two senders' mail, of which one's had been claimed before. The other's waited out its lease after the release.

**Cause.** [An earlier fix](api-4-late-release.md) compared one `attempts` with each queue's own count.

**Fix.** A release names [the claim's id](edges-2-late-release-after-a-restart.md), which all its queues share.

**Test.** `crates/node/tests/api/workers.rs`, `one_release_frees_queues...`.

**Cost.** None.
