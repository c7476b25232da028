# A large file needs twice its size at its recipient

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A file of 90 MiB stopped at about 70, with 140 MiB of room. Its sender's later mail waited behind it, as `recipient_full`.

**Cause.** A sender may leave no more uncollected than is still free, and a file is collected only once it is whole.

**Test.** `tests/bugs/files/file_that_fits_never_arrives.py` is expected to fail.

**Why it is open.** That rule keeps one sender from shutting out the others. Letting only pieces pass it fails, since the sender's next plain message
then finds the inbox full, which stops the pieces too, and a stolen office can call all its mail pieces. A larger share for every sender moves the
limit, and leaves less for the others.

**Promise against promise.** Setting a whole file's room aside at its first piece gives one sender more than is then free, which is what the rule forbids, and a
thief's claim to be sending a file cannot be checked before its last piece. `one_sender_cannot_fill_the_disk_of_an_office_that_does_not_collect` holds the office to that rule.
So the inbox cannot take such a file whole. `recv --out` could collect pieces as they come, but `collected` would then be said of a file that may never be
whole, and the page, pipes and programs would be left as they are. That was not built. Nothing is lost meanwhile, and the reason that the sender reads is true.

**What to do.** Free that much, or cancel the file.

**A further reader (a model), on that argument.** Does not stand, in part. It stands that the inbox cannot hold such a file whole under P127. But
nothing requires it to take 70 MiB of a file that cannot finish, and then stop all that sender's mail. That is against P81, by which an incomplete
file holds up no other mail. Fix: each piece names the file's size. At the first piece, the recipient checks that the whole would fit the sender's
share. If not, it takes none, and only that channel waits, as `recipient_full`, until there is room or the deadline passes. The sender's store already
makes such a check for its own limits. Nothing is set aside, and each piece still meets the present rule, so a false size gains a thief nothing. The
cost is a wait by stream in the ack, which parcels already have. The file still needs twice its size, and room that shrinks midway can still stop it.

**Fixed in part.** The file now waits by itself. Each piece's envelope gives its offset and the file's length. While earlier mail of its channel is uncollected, the recipient takes a piece
only if all the rest would fit the sender's share, and otherwise names that stream in its ack. `tests/bugs/files/waiting_file_stops_other_mail.py` failed before, and passes.

**Where the reader's fix was changed.** Taking no piece at all would have stopped programs that collect pieces as they come, which need no such room. So a channel with nothing uncollected always gets one.

**Cost.** Up to 20 bytes in each piece's envelope. A refused piece crosses the link again. An office with under 4 GiB free and 4 MiB uncollected measures its disk every 2 s.

**Still open.** The file needs twice its size. Pieces that come by way of a mailbox, or from 0.4, are taken as before, until that sender's share is full.
