# A restore revives the leases in its backup

**Fixed.** Found by an independent tester (a model).

**How it shows.** A backup is taken while a worker has a lease of an hour, and the worker then collects its mail. After a restore, no claim gets any mail of that sender and channel, not even new urgent mail. By the code, that lasts for the rest of the lease, which can be a day.

**Promise.** A lease holds mail only until it is collected or released, or the lease lapses.

**Cause.** [Leases now outlast a start](two-commands-hold-one-message.md), and a restore takes running time back with them.

**Fix.** `restore` releases all leases and delays, and keeps `attempts`. A disk's rollback still revives those of its snapshot.

**Test.** `receiving/restore_revives_a_lease.py`
