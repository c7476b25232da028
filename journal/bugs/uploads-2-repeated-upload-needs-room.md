# The repeat of an accepted upload needs room for a second copy

**Found by.** An independent tester (a model).

**How it shows.** A program uploads a file by tus under a key, loses the `Location`, and uploads it again. If the outbox cannot hold the file twice, it gets 507 and not the first id. Nothing is lost or doubled, but
the refusal suggests that the file was not accepted. `GET /v1/messages?key=K` gives the id, and so does a plain send.

**Cause.** A plain repeat only hashes its bytes as they pass. An upload comes in many requests, so it is staged whole and hashed at its end.

| option | verdict |
| --- | --- |
| Answer the creation with the first id, if the length and the recipient are the same | Other bytes of the same length would read as sent. |
| Keep the hasher in memory | An upload must outlast a restart, and go on at any member. |
| **Stage no bytes for a key that is in use, and keep the hash's subtrees in the upload's label** | Chosen. That is under 17 KiB, it is content and so stays out of the log, and it gives the fingerprint that a plain send does. |

If the key lapses before the upload ends, the store refuses it as unknown, and the client sends the file anew.

**Tests.** `files/repeated_upload_needs_room.py` and `it_gives_the_same_fingerprint_wherever_it_is_stored_and_resumed`.
