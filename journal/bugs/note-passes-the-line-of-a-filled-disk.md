# A note passes the 128 MiB line of a disk that another program has just filled

Found by a whole run of the tests, in which `note_stops_a_file_for_good` failed its set-up.

**How it shows.** With 130 MiB free, a note of 3 MiB was delivered and left 127 MiB, in 16 of 48 runs. Nothing is lost.

**Cause.** Since [a slow message must arrive](slow-message-is-fetched-for-ever.md), notes too go by the room without arriving shares. The office does not measure what those take. It counts any loss of room as theirs, up to three times their size.

**Fix.** The share log and the scratch file report what they take, and no more counts as lent.

**Test.** `room/note_passes_the_line_of_a_filled_disk.py` has the old set-up. `note_stops_a_file_for_good` now restarts the recipient after the filling, so that its note does wait: it did in 40 of 40 runs.
