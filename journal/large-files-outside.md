# Large files in the API, the commands and the page

## The problem

Until 0.5 a file of over 8 MiB was a set of ordinary messages that a content type tied together. Every client had to know that: `send`, `recv`, `status`, `cancel`, the page, and each
reader that followed the guide. 65 of the 403 pages in `journal/bugs` came from this. Most had one shape: a client decided something about the whole file from the separate states of its
pieces, and a piece changed in between. The last one found was the plainest: collecting by the file's id removed its last piece only, and gave 204.

The store now knows a file as one message. This page is about what lies above it.

## Taking a file in

| option | why not, or why |
| --- | --- |
| Spool the request to a nameless file, then accept it | It writes each byte twice, needs the disk twice, and at members would put 2 GiB through one commit. |
| **Stage it in the store, 4 MiB at a time, and accept it by one command** | Chosen. A request holds one piece of the upload budget at a time, so a slow client is treated as before. |

A body of known length up to 8 MiB takes the old path, so ordinary mail pays nothing. A chunked body takes it too if it ends within its first 4 MiB.

**A repeat under its key is only hashed.** Staging it would need the file's room a second time, so the repeat of an accepted file could get 507, which says "nothing was accepted". The
fingerprint is the same keyed hash whichever way the bytes come, so a key of 0.5 still matches, and a send by tus and one by `POST` are the same message. My first thought was to let the store
judge the repeat by an `Accept` with the fingerprint and an empty body. That would send an empty message if the key expired during the request.

**What a crash leaves.** The staged bytes of a request that died with its office keep the room that its repeat needs.

| option | outcome |
| --- | --- |
| A life as long as the slowest allowed piece | About 10 minutes of 507 after a crash. |
| Name the upload after the key, so that the repeat replaces it | Two requests under one key at once could then interleave their pieces, and the message would be neither's bytes. |
| A life of 60 s, which a live request renews every 10 s | Built first. The outside check then found 8 MB of a killed member's upload still on three disks when its 15 s for erasing were over. |
| A life of 10 s | A slow disk or an election would end sound uploads, again at each try. |
| **The upload's id names its process** | Chosen. A start abandons those of its earlier runs, and the keeper those of a member that stops serving. A wrong guess costs only a 503. The 60 s stay as a backstop. |

A request that ends in any other way abandons its upload at once.

One `curl -T` with a key, on a busy machine of 32 cores, with the development build and `memory_mb = 64` (`FILE_MIB=2048 tests/bugs/run curl_streams`, one run each):

| file | accepted and delivered after the script's start | peak memory grew, at the sender | at the recipient |
| --- | --- | --- | --- |
| 256 MiB | 6 s, 24 s | 43 MiB | 12 MiB |
| 2 GiB | 27 s, 112 s | 41 MiB | 15 MiB |

## tus

- **A full offset means success to every stock client.** If all bytes are staged and the acceptance is refused (no room, a key's conflict, a crash), a plain `HEAD` would make the client's
  retry report success for a message that does not exist. So the offset stays one byte short until there is a message, and the `PATCH` of that byte tries the acceptance again.
- A `PATCH` goes on after its client has gone, and keeps what came. A short last piece is rewritten by the next `PATCH`, so chunks of 1 MiB write 2.5 times the file, and of 4 MiB once.
- A keyed upload is read back once at its end for the fingerprint, since the state of a hash cannot be stored without a hash of content at rest.
- `send` and the page do not use it. `send` talks to its own machine, where starting again costs seconds, and the page's drafts had their own chunks already.

## `send`

`tries.rs` and `pieces.rs` (363 lines) decided for each piece whether it might go again. What is left is one question, in `send/large.rs`: has the earlier message certainly not arrived? The note in
the office's folder holds only an idempotency key. It no longer has the file's digest in its name, which saves a pass over the file: the office compares the bytes, and on a conflict `send` draws a new key.
A file that changes while it is read never gets its last bytes out, so nothing is accepted.

`send --wait` of a message that reads `lost_by_recipient` exited 0, for small ones too. It now exits 4.

## Reading

`recv` and the page read by ranges. One request for the whole was simpler, but the office closes a connection whose answer lies unread for 45 s, which `recv | less` would meet. Into a pipe, `recv` still reads
a large file twice, so that damage shows before the first byte is written.

`/v1/inbox/bodies` cannot end before a file whose damage shows only halfway. It waits 10 s for the good copy and then breaks off, which a reader can tell.

I first took a file's `damaged` from its last piece's row. `damage_in_a_files_middle` showed that an entry then hid damage in any other piece, so `recv` could not pass it over. It now comes from all of them.

`recv --discard` gives `rejected`, unless a note in the office's folder says that a reader may have handed the message over. `recv --out` knew its doubts only in the output folder, which `--discard` is not
told, so it now leaves such a note when it asks. The page rejects what was removed and never opened. "Erase now" collects, since it needs the letter open, and on a full disk the mark that says so may be missing.

## What stays of the old way

| where | why |
| --- | --- |
| `api/src/outbox/old_files.rs` | The id that 0.4 or 0.5 printed must go on giving the state of its worst piece. By its own row alone, a file with a failed piece would read `delivered`. |
| `send/old_pieces.rs` | A keyed `send` that is repeated across the upgrade must not send twice. At first it compared only the size, so other bytes under that key exited 0 unsent. It now repeats the old pieces, which the office compares and never stores. |
| `mail/sending.rs`, `parts` and `adopt` | A letter's record lists one id for each old piece. Its keys keep the old numbers, or a later file of a half-sent letter would take the key of an earlier piece and count as sent. |
