# Mail that an earlier claim had says `redelivered: false` everywhere but in a claim

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `redelivered`: "You may have had it before: it ... was given to an earlier claim" (docs/api.md, and openapi.json). Only `attempts` is marked "only in a claim".

**Trigger.** An ordinary fault. A worker dies, and the next reads its claim with `POST /v1/inbox/bodies`, as the guide advises for a busy office.

**How it shows.** The claim says `attempts: 2`. The entry that comes with the bytes says `redelivered: false`, as do `GET /v1/inbox` and `recv --peek --json`. 3 of 3 runs.

**Cause.** `entry` in crates/api/src/inbox.rs does not look at the queue's lease. Only `Request::answer` in claim.rs adds the mark.

**Fix.** See [the same bug](bodies-hide-an-earlier-claim.md).

**Test.** `claimed_mail_reads_as_new.py`
