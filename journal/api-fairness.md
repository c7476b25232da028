# The API: no client holds up another

An outside review found four ways in which one client stopped the rest. Each got a test that failed first
(`crates/node/tests/api/crowding.rs`, and `listing.rs` for the last), and `scripts/time_api.py` times them. Medians of
five, on 32 cores at a load average of about 50, so only the large gaps mean anything. "After" is `c219e57` without LTO.

| case | `8fc8050` | after |
| --- | --- | --- |
| 8 MiB up, alone | 44 and 47 ms | 57 ms (18 to 85) |
| the same, beside an upload that has stalled | no answer in 20 s | 50 ms |
| 8 MiB down, beside a download that has stalled | no answer in 20 s | 13 ms |
| `/v1/status` beside 4,096 connections with half a head of 30 KB | no answer in 20 s; 219 MB | 1.6 ms; 34 MB |
| a part header of 60 MiB | 0.9 and 1.1 s | 66 ms, which is the client's sending time |
| `?state=sending` over 100,000, without and with `limit=1` | 110 and 1,138 ms | 74 and 78 ms |

## Slow bodies

A field office has 9 MiB for large bodies, so one 8 MiB body took it all for as long as its client liked. Options, of
which only the last was built:

| option | why not |
| --- | --- |
| Charge memory as bytes arrive | The slow client still holds over 1 MiB, and so blocks an 8 MiB body, for 112 of its 128 s. |
| A larger budget | It moves the limit to two or three slow clients, and a field office has 64 MB in all. |
| A higher least rate | It refuses the honest client on a thin link, which is our user. |
| Read a download from the store again for each window | Content is checked whole, so 8 MiB in windows of 256 KiB is read 32 times, and a collect cuts it short. |
| Always go by the disk | Every large body pays two more copies and a cipher pass, on the one API thread. |
| **Memory for a turn of 0.1 s, then a spool** | A local client never meets the disk, and a slow one holds only a 64 KiB record. |

The spool is a file with no name under a key that is only in memory, because a seized disk must not give up what passed
through it. Its records are authenticated: the bytes are about to be accepted, and a bit flipped here would be delivered
as genuine. A download that cannot get a spool keeps its memory, since reading mail is how a full disk is freed.

An upload also gives up waiting for memory after 1 s and goes to the spool. Otherwise a hundred slow clients would each
take their turn ahead of a quick one. Downloads have no such escape, since the body must be in memory to be checked:
each slow one that starts just ahead costs a newcomer 0.1 s, once.

## Connections

The old limit stopped accepting at 4,096, so whoever came first won. Now a newcomer always gets in, and someone else
leaves. One pool of 256 for all who have shown no token was the first plan. It would break an honest program that opens
1,000 connections and only then writes to them. So there are three: silent (a socket and no buffers), spoken without a
token, and with a token, where the token that holds the most gives way.

## The part header

`multer` has no limit on headers. The first fix kept it, and counted what it was fed between two parts, so as not to
write a parser. That was the wrong call. A test of a million queued messages then found only half a million: `multer`
looks for a blank line even in a part that has no headers, takes that part's body for them, and the batch gets 202 with
every second message gone. A part with no body swallows the next in the same way. Both are legal, and `8fc8050` loses
them too. Refusing the first kind was possible, but the second cannot be told from outside the parser. `multipart.rs` now
splits parts itself, on `memchr` and `httparse`, and is tested at every chunk size and every cut.

The 220 MB error was a separate fault: errors quoted their input. Every error is now cut to 400 characters in one place.

## The filter

`limit` was also the size of each page read from the store, so `limit=1` asked the link thread 100,000 times. Only the
first page is now that small. An index of moving messages would answer in a millisecond, but would mend one filter of
several.
