# Mending while the office runs

**Decision.** A store with no other to copy from mends a bad page inside the read that meets it. Its log is summed as it is written, and its parity changes whole or not at all.

## The problem

The [parity](parity.md) and the [log's sums](log-parity.md) were made for a start. An independent tester (a model) found six ways in which damage that a start would have mended cost mail under a running office, and a lone member had no sums at all.
They had two causes. The sums read back what they summed, and believed it. And each caller that met a bad page had to know that it might pass.

## Options

| option | verdict |
| --- | --- |
| Patch each of the six | Not built. Each further caller would be one more. |
| Stop at the first bad page, and let the start mend it | Not built. One flipped bit then stops mail, and the sums must still be kept right. |
| Read the log back, and check SQLite's running checksum | Kept only for the log that a start finds. A block that goes bad between the write and the read would be seen, and not mended. |
| **Mend under SQLite, where every connection reads and writes** | Built. Readers, the loader, backups and commits needed no change. |

- A read that fails proves nothing, so it never makes the parity start afresh. The checkpoint waits instead: sums that are behind still mend while the log stays. It goes ahead on a full disk, or with 64 MiB of log.
- Damage beyond the parity is remembered, so that each read of it does not read the whole database again.
- A lone member commits as a plain office does, from when its last companion begins to leave. Members with company [got the sums later](bugs/members-have-no-parity.md).

## What it costs

None of this was timed.

- Mending a page reads the whole database, and commits wait meanwhile. So does a member's becoming alone.
- A lone member now syncs its database's log and `commits` at each commit, as well as the group's log.
- A lone store makes a checkpoint within 5 s of a commit, which is two more syncs for mail that comes singly.
- No format changes.

## The sweep

`tests/bugs/run no_bad_block` is a sample, and `SWEEP=1/25` to `SWEEP=25/25` are all of it: each block of `store.db`, its log, `commits` and `parity`, in four ways, running and killed, with restarts and a second fault, at a plain office and a lone member.
Before the fix it failed at its first case. After the first version of the fix it found [one more bug](bugs/unreadable-first-page-beside-its-copy.md).
All 25 parts then passed, in about 35 minutes, five at a time. It leaves out a lone member's `data/group`, where [one case is open](bugs/unreadable-log-stops-a-lone-member.md).

## What is left

- `bodies` has no parity.
- In a database of over 64 MiB, nothing looks for bad pages in history that nobody reads. Three of those can use up the parity.
- The sweep's unreadable sector is cured by a write, as on a disk with spare sectors. One that stays bad stays an error.
