# Nobody can free the room of an abandoned upload, even by revoking its token

**Found by** an independent tester (a model).

**Promise.** [The API's guide](../../docs/api.md): "Revoking a token ends its requests and leases at once." After a 507, list the outbox "to see what fills it", and cancel some.

**How it shows.** In two ways, and in both the outbox lists nothing.

- A token's unfinished upload takes the room for incoming mail, and the token is revoked. Mail to that office still waits as `recipient_full`, also after a restart.
  `DELETE` gets 404 even with the file `token` and the right `Location`.
- A program with `--outbox-mb 64` dies after 32 MiB of a file of 40, and so forgets the `Location`. Its repeat under the same key gets 507.

**Cause.** An upload goes only at its own token's `DELETE`, or after a day of running time. No request lists uploads. `open` in `crates/api/src/outbox/tus.rs` compares
accounts, and `abandon_orphans` in `staging.rs` takes only the uploads of plain requests.

**Fix.** Each second, the sweep abandons the uploads of accounts that no token has. While any token's record cannot be read, it abandons none.
A new upload that is refused for room ends its account's unfinished ones under the same key, and tries again. With room, both go on, since the first may be alive.
The sweep costs a list of the uploads each second while there are any, and a reading of the tokens while one is a scoped token's.

**Left.** A repeat by a plain `POST` ends no upload.

**Test.** `room/revoked_tokens_upload_stops_mail.py` and `room/cut_off_upload_refuses_its_repeat.py`.
