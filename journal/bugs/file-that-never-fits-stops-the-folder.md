# A file that can never fit stops all later files for that office, and cannot be cancelled

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `failed/` has "Those that this office has refused". "To stop one, give `cancel` the id in `sending/KEY/.id`." (docs/applications.md)

**Trigger.** Plain use. With `outbox_mb = 100`, a file of 120 MiB is dropped, and then a small one.

**How it shows.** After 60 s the large one is in `sending/` with no `.id`, the small one is in `out/`, and `failed/` is empty. `outbox_full` is 1 with an empty outbox. The advice is to "wait for recipients to collect some". 4 of 4 runs.
  To move the large file away by hand does not help: its job then waits with "No such file or directory", and the small one stays. Seen once.

**Cause.** `is_refused_for_good` in src/mail/folder/job.rs takes every 507 as passing, and `Outgoing::round` holds up that recipient meanwhile. The office gives 507 also for what exceeds the limit by itself.

**Fix.** The one place that judges the outbox's room adds `never_fits` to its 507 for what an empty outbox would refuse, and the folder fails that file. We first answered 413. That broke three tests, and would have broken programs that keep such mail until the limit is raised. A job whose file has been moved away now ends, which also covers a file that is too large for the disk, and a sync that fails after the last move.

**Test.** `file_that_never_fits_stops_the_folder.py`
