# A large file is one message

Up to 0.5 a file of over 8 MiB was a convention between clients: separate messages, tied together by their content type. The store did not know that they belonged together, so
every layer guessed. 65 of the 403 pages in `bugs/` came of such guesses, and seven were open: a repeat that exited 0 for a lost file, a file that needed its room twice, held files
that wedged a recipient, spares that nobody could free, and a letter of exactly 4 MiB that counted as a piece after a restart.

## Where the file lives

| option | why not, or why |
| --- | --- |
| One sharing of 2 GiB | Its key, its shares and its decoding all grow with the file, and a plan would be hours old by its end. |
| A parent row with an id and a state of its own, above the pieces' rows | The state is a function of up to 512 others, so R10, the marks and the order must each be argued again, on both routes. The wire needs a second kind of ack. That is the old bundle, moved into the store. |
| **The last piece is the file** | Chosen. One command numbers all pieces in a row, and the recipient delivers a piece only straight after the one before. Then "the last piece is delivered" means "the file is whole", and every promise that holds for one message holds for the file. The wire gains one field of the envelope, and no frame. |

The price is that the other pieces still have rows, ledgers and history, which the reader hides, and that `exposure` is the last piece's and not the worst of all.

An ack is made before its commands are durable, and only held back until then. My first plan let the store alone decide whether a piece fits, and tell the office. A stray last piece would then have been
acknowledged as delivered. So both run one rule, `Cursor::fit`, each on its own copy of the cursor, as they do for skips.

The first commit added 1,657 lines and removed 573, with uploads, rejections and their call sites in every crate. So the inside grew, and what was deleted lies mostly in the API and the commands.

## Staging

Uploads needed durable, encrypted bytes that members copy and that backups, snapshots and a change of key carry. The page's documents were that already, and a bulletin's shared body was already a body that
lies apart from its envelope. So a staged piece is a document, and accepting turns it into a shared body where it lies: no new table, and no byte is written twice. A new table would have
needed a case in each of the five places that walk all content.

## Room at the recipient

| option | why not, or why |
| --- | --- |
| Reserve the whole file at its first piece, with an expiry | A stolen office then holds 2 GiB for 4 MiB sent, again and again. The expiry must be short for that and long for a field office on 64 kbit/s. |
| Evict an idle file when another needs the room | It fails mail before its deadline whenever a sender sleeps overnight. Moving the cursor back instead would be a rollback within one incarnation, on both routes. |
| **Take a piece only while all the rest fits** | Chosen: the banker's rule. The file that had the last piece can always finish, nothing is stored for it, and a sender holds only what it has sent. |

0.5 had the same idea, but it charged the sender's limit (no more uncollected than is free) for each piece, which is where "twice its size" came from. It did not apply it by way of a mailbox, and it could not
tell a piece from a letter. Now the limit is charged once, for the file's whole length, and `order/cursors/room.rs` is the only place on either route that decides.

Pieces leave 8 MiB free, so that no unfinished file can stop a message. The first leaves 16, or a file that just fitted would stop near its end when the database had grown a little.

A mailbox keeps all of one sender's channels in one line, which breaks the rule's argument: the file that can finish may lie behind one that waits. Two files of 24 MiB on two channels, with 42 MiB free, stopped for good
after one piece. Such a piece is now refused, and its sender seals that channel again. A line for each channel would tell the mailbox the channels.

What remains: the pieces of a sender that has gone silent keep their room for 30 days or until their deadline, unless it is revoked, and can meanwhile hold up another file that does not fit beside them.
A recipient that is restored to the middle of a file that has since settled keeps those pieces until that sender's next mail. The simulator's random test found that case: my first rule only looked at ended incarnations.
A flat 30 days came first, but it failed a file with a longer deadline whenever either office was off for a month. So each piece says how long its deadline is. A thief can lie there, and gains only
time for bytes that it has really sent, until it is revoked.

## Rejections

`rejected` rides on the ack's `collected`, as `lost` does on `skipped`. The words are the hard part, since a cursor is one row that each delivery rewrites. Keeping only the last few would lose them when a sender is
away; keeping all would grow for ever. So the sender's offers say how far it has settled, and only the positions stay after that. In a frame, words are charged against the room for ranges, and the one range that
every queue is sure of carries none: 320 queues of 255 bytes would not fit.

## The pieces of 0.3 to 0.5

They cannot become pieces of the new kind. A keyed message must keep its bytes (R6), they are not consecutive, and a member may not hold their envelopes, so no migration can be a function of the rows.
They go on as the ordinary messages that they are, and the recipient joins each complete set by one command, after checking its digest as 0.5 did. The same code serves files that lay whole in the inbox, and those that
were half sent. A set of which a program has collected some stays as it is, since that program has the rest.
