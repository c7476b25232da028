# Parity makes short mail ten times as large in backups and between members

Found by an independent tester (a model). `55c1a0ca` brought it.

**Trigger.** Plain use, with short messages.

**How it shows.** 5,000 notes of 100 bytes made a backup of 22 MB, against 1.7 MB before. Among five members, storing one took 8.9 KB on their links, and reading one 2.8 KB.

**Cause.** The parity travelled with its ciphertext, though any reader can work it out.

**Fix.** Backups, snapshots and puts leave it off a ciphertext of up to 128 KiB, and their reader adds it. That is done only if the bytes add up to zero, so damaged content arrives exactly as it was. A read asks a holder for the parity only after it has met damage. A backup still fetches it from the holders. It takes a new kind of entry in backups of format 7.

**Test.** `room/parity_swells_backups_and_members_traffic.py`
