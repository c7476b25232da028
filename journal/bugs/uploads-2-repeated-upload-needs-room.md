# The repeat of an accepted upload needs room for a second copy

**Found by.** An independent tester (a model).

**How it shows.** A program uploads a file by tus under a key, loses the `Location`, and uploads it again. If the outbox cannot hold the file twice, it gets 507 and not the first id. Nothing is lost or doubled, but
the refusal suggests that the file was not accepted. `GET /v1/messages?key=K` gives the id, and so does a plain send.

**Cause.** A plain repeat only hashes its bytes as they pass. An upload comes in many requests, so it is staged whole and hashed at its end.

**Options.** Open.

| option | cost |
| --- | --- |
| Stage no bytes for a key that is in use, and keep the hash's state in the upload's row | The hasher's state must be stored, and the key may lapse before the upload ends. |
| Answer the creation with the first id, if the length and the recipient are the same | Other bytes of the same length would read as sent. |

**Test.** `files/repeated_upload_needs_room.py` is expected to fail.
