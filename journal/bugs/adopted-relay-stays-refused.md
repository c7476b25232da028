# After an operator's rotation, `doctor` goes on calling a working relay `refused`

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `refused` means "its slot was vacated or replaced" (docs/operations.md), and the guide then says "stop it, delete its folder, and join again".

**Trigger.** Plain use. A relay is replaced while the operator's rotation is with the root, which churn makes certain. It is out of force for 30 s, until `take-over` adopts it.

**How it shows.** 90 s after it has a quorum and headquarters' link again, its `doctor` fails with `refused`. 2 of 2 runs. The control passes.

**Cause.** The relays' form of the last find. `Links::refusers` (crates/protocol/src/links.rs) forgets a slot only at its pong, and most are never dialled again.

**Fix.** [That of the offices](adopted-office-thinks-itself-revoked.md). Only confirmed relays' answers count, or replaced relays that still run would clear each other.

**Test.** `adopted_relay_stays_refused.py`
