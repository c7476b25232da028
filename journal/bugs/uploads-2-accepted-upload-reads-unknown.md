# A repeated `PATCH` called an accepted upload unknown

**Found by.** An independent tester (a model), in 2 of 88 uploads of `mixed_check.py`, whose clients hang up on some requests and repeat them.

**How it showed.** The last `PATCH` got 404 `unknown_upload`, though the file had become a message. The guide's advice for that code is to send the file anew, so without an idempotency key it would arrive twice.

**Cause.** A `PATCH` goes on after its client has gone. If it is accepted while its repeat is under way, the repeat no longer finds the staged pieces, which it reads to add to the last one, or to hash them.

**Fix.** A `PATCH` that misses something reads the upload's row again. If that has been accepted, it answers 204 with `Message-Id`.

**Test.** `tests/bugs/files/accepted_upload_reads_unknown.py`.
