# An empty tus `PATCH` promises a day more, and the upload expires hours later

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** An upload lasts "until a day after its last `PATCH`" (docs/api.md). `Upload-Expires` says when it expires (tus 1.0).

**Trigger.** Plain use, but rare. A client keeps an upload alive with an empty `PATCH` after 20 hours.

**How it shows.** 204 with `Upload-Expires` 24 hours ahead. Six hours later a `PATCH` gets 404, while `HEAD` still gave 200 and an offset. 2 of 2 runs.

**Cause.** `take_in` in crates/api/src/outbox/tus.rs stages nothing for an empty body, and `expiry` is always now plus a day. `open` does not look at `expires_at`.

**Fix.** A `PATCH` that adds nothing renews the upload with an empty `Stage`. `HEAD` no longer finds one that has expired.

**Test.** `upload_expires_before_its_date.py`
