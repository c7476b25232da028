# Collecting a backlog failed mail that waited behind it

**Found by.** An independent tester (a model).

**How it showed.** With 4,096 queues uncollected and more waiting, a collect of everything failed 23 notes as `superseded`, `maybe_delivered`. None had arrived.

**Cause.** A full table forgot a start's collected cursors under one number. That start's waiting queues lay below the number.

**Fix.** Each offer and header names the oldest mail that is owed, and only cursors that are surely older are forgotten. See [full tables](../full-tables.md).

**Tests.** `states/collected_backlog_fails_waiting_mail.py`, and the sweep `sim/full_tables.rs`.
