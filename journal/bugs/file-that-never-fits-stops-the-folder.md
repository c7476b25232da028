# A file that can never fit stops all later files for that office, and cannot be cancelled

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `failed/` has "Those that this office has refused". "To stop one, give `cancel` the id in `sending/KEY/.id`." (docs/applications.md)

**Trigger.** Plain use. With `outbox_mb = 100`, a file of 120 MiB is dropped, and then a small one.

**How it shows.** After 60 s the large one is in `sending/` with no `.id`, the small one is in `out/`, and `failed/` is empty. `outbox_full` is 1 with an empty outbox. The advice is to "wait for recipients to collect some". 4 of 4 runs.
  To move the large file away by hand does not help: its job then waits with "No such file or directory", and the small one stays. Seen once.

**Cause.** `is_refused_for_good` in src/mail/folder/job.rs takes every 507 as passing, and `Outgoing::round` holds up that recipient meanwhile. The office gives 507 also for what exceeds the limit by itself.

**Fix to try.** Answer 413 for a message that is larger than a limit. Let a user take back a job that has no id.

**Test.** `file_that_never_fits_stops_the_folder.py`
