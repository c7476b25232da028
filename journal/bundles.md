# One id for many messages

This replaces what `api-clients.md` says of a file's and a bulletin's id.

## The problem

A file went by its last piece's id, so it read `delivered` with four pieces failed. Its pieces were tied by a hash of the sender's key alone, so a wiped
sender's new pieces completed an old file, and `recv` saved bytes that nobody sent. A bulletin went by a range of numbers, and a repeat that reached a
left-out office stretched that range over other mail.

## Which messages an id covers

| option | verdict |
| --- | --- |
| Find the siblings by their content type | It is erased when a piece settles, which is when a failure must show. |
| A set's number in every row | Exact and atomic, but every message and every block of history pays for what few need. |
| A repeat adds nobody | Simple, but the user who made room for the left-out office has no way to reach it under the same key. |
| **A small record of the ids** | One more commit for a file or a keyed bulletin. It lasts as long as the history has any of its messages. |

The record is written before the id is given out, so a crash between the two leaves no wrong id, and the repeat writes it. A file goes by the piece that was
accepted last. A failed file that is completed later has a later piece, so no id goes from `failed` to `delivered`.

Two repeats of one bulletin at two members, at the same moment, may each write the record. If the one that saw fewer messages writes last, the report lacks an office until the next repeat.

## The digest

It is a plain SHA-256 in the content type, which is inside the secret payload, so `sha256sum` checks it. A tree of piece digests would let a browser check
as it fetches, but a page over plain HTTP has no cryptography. The office checks for the page instead. The digest is also part of what ties pieces together, and goes
into `file`, so even a program written for 0.3 cannot join two files. It costs one more reading of the file at the sender, and one at a reader that cannot take bytes back.

## Saving many small messages

`recv --out` asked for each message by itself, synced each file as it wrote it, and collected 256 at a time. It now reads runs of messages from `bodies` over four
connections, writes up to 4,096, syncs the file system once, and collects them together. It still syncs each file afterwards, since some FUSE file systems ignore the first sync.

89,000 messages of 4 KiB took 19.6 s (18.9 to 20.4) at `0be0663`, and take 10.4 s (10.0 to 10.6): `bench/scripts/time_workers.py --way recv --messages 89000`, three runs each on a quiet
32-core AMD EPYC with ext4. In a profile, the time went to creating, syncing and renaming files in the kernel. The changes were not measured apart. Leaving out the second sync was not tried.
