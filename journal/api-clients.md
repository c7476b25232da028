# Tokens, claims, large files and bulletins

All four were built with no new table in the store. This page says what that cost. Figures are from
`scripts/time_api.py` at `c219e57` without LTO, at a load average of 47 on 32 cores.

## Tokens are files

One file for each token, read at each request. A token starts with its name, so there is one `open` and no cache to go
stale. In the store, tokens could not be made or revoked while the office is down, and a restored backup would bring a
revoked one back. One file for all would need a lock between two commands. The files lie flat in the folder, because a
subfolder that root made would be closed to the office's user.

Three holes had to be closed. A long poll would outlive its token's revocation. A limited token
could collect a guessed id that was absent when checked and arrived on another channel before the commit. And a refusal
that named the message's channel would tell the token something of another's mail.

## Leases are in memory

A durable lease would cost a commit for each claim, and buy only that a restart repeats nothing, which `redelivered`
already covers. A claim fills up from one sender's channel before it takes the next. Taking the oldest hundred messages
instead would hold up to a hundred senders for one worker and leave the others idle.

## Reading many

A line of JSON and then raw bytes. Multipart makes every reader search for a boundary, and base64 adds a third. 10,000
messages of 4 KiB take 0.18 s against 1.8 s one by one. The answer ends before a damaged message: an entry without its
bytes would be misframed by a simple reader, and leaving it out would let a cursor pass it.

## Large files are messages

| option | verdict |
| --- | --- |
| Raise the limit on a message | Sharing needs the whole message in memory, and a restart would repeat gigabytes. |
| Pieces marked in a new envelope field | A program that knows nothing of pieces would save the first 4 MiB as `report.pdf`, of type PDF. |
| **Pieces marked by their content type** | Such a program sees a type that it does not know. |
| `recv` collects each piece into a partial file | It frees the inbox early, but the file is then split between readers, and lost with that folder. |
| **Pieces stay in the inbox until all have come** | `recv` and the page keep no state. Both offices need room for the whole file. |

A sender resumes through idempotency keys made from the transfer's id. Taking that id from the file's content was the
first idea, but then sending the same file twice on purpose would silently send it once. It is random, and kept in a
small file until the command succeeds. A stream is first copied to an encrypted spool, so that its size is known and
nothing is sent of one that is too long.

2 GiB took 32 s to deliver and 10 s to save, and each command stayed under 16 MB of memory.

## A bulletin is a range

One commit numbers its messages in a row, so a bulletin's id is that range, and its report is a list of those rows. A
stored record of each bulletin would have needed its own expiry, and could have been lost between two commits. The price
is that the report cannot name those who were left out: only the first answer does.

For 3,000 offices, a bulletin of 200 KB was accepted in 0.10 s and one of 8 MiB in 0.13 s, and the whole store then took
25 MB (one run, a test build, no relays). The report took 0.06 to 0.36 s.

All or none, as for a batch, would let one office that has been away for months stop every bulletin. So a recipient
whose share of the outbox is full is left out, by name.
