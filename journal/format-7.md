# Protocol 6 and store format 7

**Protocol.** Links, offers, acks and parcels have changed, so the ALPN name has too. Nodes of 0.6 read `other_version`. Parcels and receipts that 0.5 and 0.6 left at a mailbox still open.

**Store.** No fix needed a stored row to change, and at first I meant to keep format 6. But fixes change what some commands do. Members of two versions would then differ, and members agree on an upgrade only when the format rises.
So format 7 has the rows of 6, one new kind of record, and a new way to fill the list of a cursor's rejections. The upgrade copies the database once, as a repair does, and converts nothing.

Later fixes added records, and fields at the ends of rows. A row of format 6 ends before them, and is read with their defaults.

**Members' logs.** Entries have a new kind, and connections a new first byte. Commands were only appended, so what a killed member of 0.6 had not applied needs no translation. One member applies it alone, and the others copy its database.

**Tests.** `crates/store/tests/released/format-6` has two stores and their backups, from the released program. `backups/releases_open_whole.py`, `upgrades/upgrade_drops_held_mail.py` and `upgrades/rejections_outlast_the_upgrade.py` run that program.

**Cost.** All nodes must be upgraded, and an office's members together. There is no way back to 0.6 but a backup that 0.6 made.
