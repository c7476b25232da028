# The entry that comes with a claimed body says `redelivered: false`, though an earlier claim had the message

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "`redelivered`: You may have had it before: it ... was given to an earlier claim". And "a busy office's workers should read a whole claim with one `POST /v1/inbox/bodies`" (docs/api.md).

**Trigger.** An ordinary fault. A worker claims a note and dies. The next one claims it, and reads it as advised.

**How it shows.** The claim says `attempts` 2 and `redelivered` true. The entry in `POST /v1/inbox/bodies` says `redelivered` false. A worker that hands on that entry with its body, as the guide's reader does, acts twice with no mark. 2 of 2 runs, and the control passes.

**Cause.** Only `Request::answer` in `crates/api/src/inbox/claim.rs` adds `attempt > 1`. `entry` in `crates/api/src/inbox.rs` never looks at the queue's lease.

**Fix.** `inbox::entry` asks the queue's lease whether any claim has had the message, besides one that holds it now. So a first worker still reads its own claim unmarked. A lease that cannot be read marks.

**Cost.** One more read for each sender's channel in an answer.

**Test.** `bodies_hide_an_earlier_claim.py`
