# Lists take the time of their answers

**Decision.** A list finds the spans of 128 messages that have what it asks for, and reads only those. The history's index has each block's *marks*: recipients, channels, tokens and stages.
A span of the outbox has a *summary* of its marks. The inbox is indexed by sender first.

## The problem

A scoped token's three messages took 30 times as long to list behind 150,000 others as behind 5,000. Only the history had an index, and only by recipient. Tokens and parts were filtered in the API, a page at a time.

`bench/scripts/time_behind_backlog.py BINARY lists --others N`, release builds in memory, one run of each. "Before" is the median of nine requests at a load of 17 to 51.
"Now" is the least of fifteen, since the load was then 100. The office's median CPU for a request was within 0.4 ms of that.

| ms for three messages | before: 5,000 | 150,000 | now: 5,000 | 150,000 |
| --- | --- | --- | --- | --- |
| outbox: a token's | 12.6 | 379 | 2.1 | 1.8 |
| a channel's | 10.8 | 244 | 1.7 | 1.5 |
| a recipient's | 3.0 | 24 | 1.0 | 1.4 |
| a state's | 2.1 | 24 | 1.0 | 1.7 |
| history: a token's | 7.3 | 272 | 2.0 | 2.7 |
| a channel's | 3.8 | 124 | 1.2 | 2.0 |
| inbox, with 80 channels: a sender's | 1.1 | 19 | 0.4 | 0.4 |
| a part's | 5.4 | 114 | 1.1 | 0.9 |

About 1 ms of a filtered list of sent mail is the opening of its connection.

## The outbox

Only the last was built.

| option | against |
| --- | --- |
| An index for each of recipient, channel, token and stage | Four more trees to change for every message, and the stage's twice again. The store's thread already binds a hub that sends. Each is also a further page in a quiet office's every commit. |
| A row for each mark and span, as the history has | A hub that writes to 3,000 offices would touch a page at random for each message. |
| Summaries in memory | They are not in a reader's snapshot, so a span that is packed meanwhile could be missed in both places. |
| **A row of 16-bit fingerprints for each span, and a bit for each stage** | A list still reads one short row for each 128 queued messages. The outbox's limit bounds that. |

- A summary only rules a span out, and a span without one is read. So backups, snapshots, repairs and upgrades bring none, and need no code for them.
- They are made between commits, once four spans have filled. An accept pays nothing, and no bad page of older mail can fail it.
- Recipients, channels and tokens never change. A stage's bit is set in the commit that gives a message that stage, and is cleared once no row has it.
- Marks are keyed hashes, as all columns are. The disk now also shows which spans share a token.

With 60,000 notes queued, the store's thread took 16.3, 17.6 and 15.6 µs a note before, and 18.6, 17.7 and 14.5 now. The cost of keeping stages during a flood was not measured apart.

## The history

The marks are rows of `history_index` in a recipient's place, so whatever copies, offers, forgets or rebuilds that index serves them too. That is four more rows for a block of like mail, and one for each further channel or token.
Several filters take turns to move a candidate on. Being mail is a mark as well, so that a mailbox's own few messages do not lie behind its parcels.

## The inbox

The index by channel and sender is turned round, so a delivery pays for no more trees than before. One sender's list goes through that sender's channels, where it went through everybody's and gave up at 64.
A part's list reads plainly, and after 256 rows of other parts looks under each sender for its next message.

## What still follows the backlog

- Two filters that each fit most spans, and no message together.
- `state=sending` behind mail that waits, and `state=waiting` behind held mail. Only the protocol knows what is moving, and it is asked about each pending message.
- The staff page's folders have an index of their own, in memory, which was not timed.

## Tests

`tests/listing.rs` in the store counts the pages that a list reads, and compares every combination of filters with a full scan while stages change and spans are packed.

An independent tester (a model) compared paged lists with each message's own state, on real processes, for every single filter and random combinations. None differed: with held mail, after a kill or a power cut, a zeroed root page of
`summaries`, `history_index` or `inbox_by_sender`, a restore and an upgrade from 0.7, and at a member that was killed, damaged or replaced. Nor did 144 lists of the inbox by part, sender, channel and order.
After an upgrade from 0.5 a token lacks the mail that 0.5 had packed, as it did before. Not tried so: `state=sending`, expiry and `key adopt`.
