# What a restore trusts

**Decision.** A backup ends with its digest and its tokens' ids, sealed under the store's key. A token's file keeps its secret only if it is the very file that the office was using.

## The backup

Rows were sealed one by one, so anyone could mix two backups. A sealed digest alone would not do: the rows of formats 6 and 7 are alike, so one could strip it and write 6. So the sealed totals of such a backup say that it had one.
Nothing can show this for a backup of 0.3 to 0.6. `restore` says so and goes on. Asking first, as for 0.1 and 0.2, would break each script that restores one.

## Tokens

| option | verdict |
| --- | --- |
| Keep those that the backup lists | Not enough. A token that is revoked after the last backup comes back, and a theft and a lost disk often come together. |
| End all secrets at each restore, as members do | Not built. It stops every application, though the folder is usually still there and right. |
| **End those whose files are copies** | Built. `tokens-in-use` has each file's inode and birth time. |

That costs new secrets after a lost disk. The ids stay, so drafts and idempotency keys do. One that the backup does not list is dropped, or a later token of that name would get a leaver's drafts.

A member's tokens are rows, so old `data` brings them back. Each revocation now leaves an empty file `token-NAME.ID.ended` in the folder of the machine that made it, and that machine refuses the token whatever its rows say.

## What is left

- If the whole folder goes back, with `data`, that is the same as an office that has moved to another machine.
- If all members' `data` goes back together, only the member that made the revocation knows of it.
