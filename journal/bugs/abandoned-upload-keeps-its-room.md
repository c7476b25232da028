# Nobody can free the room of an abandoned upload, even by revoking its token

**Open.** Found by an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): "Revoking a token ends its requests and leases at once." After a 507, list the outbox "to see what fills it", and cancel some.

**How it shows.** In two ways, and in both the outbox lists nothing.

- A token's unfinished upload takes the room for incoming mail, and the token is revoked. Mail to that office still waits as `recipient_full`, also after a restart.
  `DELETE` gets 404 even with the file `token` and the right `Location`.
- A program with `--outbox-mb 64` dies after 32 MiB of a file of 40, and so forgets the `Location`. Its repeat under the same key gets 507.

**Cause.** An upload goes only at its own token's `DELETE`, or after a day of running time. No request lists uploads. `open` in `crates/api/src/outbox/tus.rs` compares
accounts, and `abandon_orphans` in `staging.rs` takes only the uploads of plain requests.

**Fix to try.** Have the sweep abandon the uploads of accounts that no token has. Let a new upload take the place of an unfinished one with the same key.

**Test.** `room/revoked_tokens_upload_stops_mail.py` and `room/cut_off_upload_refuses_its_repeat.py`.
