# An upload that was "erased" is sent

**Found by.** An independent tester (a model), by reading `terminate` and then racing it.

**How it showed.** A tus client that gives up sends `DELETE` while its last `PATCH` may still be at work. It got 204, "it is erased", and the recipient got the file: 4 of 100 tries at a plain
office, and 11 of 100 at members.

**Cause.** The API read that the upload was not yet accepted, and then applied `AbandonUpload`, which also erases the row of an accepted one. The acceptance could come between the two.

**Fix.** The store decides: `TerminateUpload` is refused once the upload is a message. `AbandonUpload` stays as it is, since a plain send uses it to erase its finished row.

**Test.** `files/erased_upload_is_sent.py`.
