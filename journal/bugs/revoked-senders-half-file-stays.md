# Half a file from a revoked key stays, and is later listed with no mark

**Found by** an independent tester (a model).

**Promise.** An entry has `sender_revoked` if the key that sent it has been revoked or replaced. The store's guide of 0.6 says of the arrived part of a file: "Revoking its sender erases it at once."

**How it shows.** Part of a file has arrived. Its sender is revoked and gets a successor while the recipient is off. The recipient keeps the part, which is in no list. With a successor that starts empty, it stays for its 30 days.
A successor with the old data sends the rest, and the file is listed with `sender_revoked: false`, though its first pieces came under the revoked key.
From the code, `succeed` with no `revoke` does the same at a recipient that is on. A thief with a changed program could so choose all but the last piece of an unmarked file. That was not run.

**Cause.** `Cursors::expire_unfinished` (`crates/protocol/src/order/cursors/files.rs`) asks only whether the office is revoked now. `is_sender_revoked` (`crates/api/src/inbox.rs`) looks at the last piece's key alone.

**Fix.** An unfinished file is dropped if its cursor's `era.key` is not the sender's key in force. That is checked at each step, and before each delivery.
So a file that is halfway at a succession does not arrive, even with no theft, and must be sent again.

**Test.** `files/revoked_senders_half_file_stays.py`.
