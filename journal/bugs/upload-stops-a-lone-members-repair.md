# An unfinished upload keeps `repair` from saving a lone member that has lost records

Found by an independent tester (a model). It is what the fix for `lone_member_loses_records` leaves.

**Promise.** "If records of conversations are lost, the office goes on as after a restore, with the mail that it has" (docs/store.md).

**Trigger.** A lone member with an unfinished tus upload loses its table `records`, beyond its parity.

**How it shows.** `repair --lose-mail` exits 1, since "the table `copies`" has too many rows, and advises a backup or an empty start. All queued mail is sound.

**Cause.** `drop_uploads` deletes the upload's documents. `write_off_in_replica` (crates/store/src/repair/write_off.rs) would delete their blobs, but returns at once if there is no record of replication, which `leave_group` has just removed.

**Fix.** The blobs that no row names are deleted before it looks for that record.

**Test.** `upload_stops_a_lone_members_repair.py`
