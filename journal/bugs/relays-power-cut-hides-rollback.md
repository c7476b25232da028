# A power cut at the relays hid an office's rollback

**Found by.** An independent tester (a model) who tried to break the work on speed, on real processes.

**How it showed.** An office was snapshotted and then sent a message. 3 s after its relays had written that down, all lost power, and the snapshot was put back. The office gave no `store_rolled_back`,
as it did before that work. [The protocol](../../docs/internals/protocol.md#epochs) says that the relays miss only a run that ended before its news had reached them.

**Cause.** [To save syncs](../syncs.md), a relay left news of mail unsynced for up to 5 s. After a cut it had the entry from before, which agrees with the old store. It takes 19 of the 25 relays that were told, so in practice a shared machine or supply.

**Fix.** "Sync a relay's news of mail in batches" is reverted.

| option | verdict |
| --- | --- |
| Keep the batches, and say so | A weaker promise. |
| A relay bears nothing out after its machine's crash | The rollback would still bring no warning and no epoch. |
| A shorter wait | The same hole, narrower. A relay hears a few pieces of news a second, so a wait that is short enough saves little. |

**Test.** `tests/bugs/rollbacks/relays_power_cut_hides_rollback.py`.

**Cost.** The 2 to 10 syncs a message that the batches saved. They matter [where all relays share one disk](../figures-0.5.md#the-relays-sync-alone).
