# Files that only just fit stalled for good, at times

**Found by.** One run in 30 of `resent_files_wedge_recipient`. With the room drawn at random from 108 to 140 MiB, on a busy machine, most runs stalled or crawled.

**How it showed.** Three files stood at 4, 2 and 1 pieces, with too little room for any to finish. Or a file's next piece came again and again.

**Cause.** [The guard](files-4-files-together-wedge-a-recipient.md) went by a figure for the room that could be wrong either way. Arriving shares took up to 35 MiB of it for a while, in the share log and the scratch file.

| cause | fix | test, in `tests/bugs/files` |
| --- | --- | --- |
| While the room was low, a latecomer's file seemed one that could never fit. Its first piece was then taken, for readers of pieces. | A file that does not fit never begins beside another. | `first_piece_takes_a_files_room` |
| A last piece, or a note, that met a low figure marked its sender as full. That ended only with a margin of an eighth, and no part of a file is collected to make one. | The last piece waits by stream, as the others do. A sender that has pieces here needs no margin. | `last_piece_never_comes_again`, `note_stops_a_file_for_good` |
| A slow piece's own shares took the room that it needed. It was dropped, the room came back, and it was fetched again. | Pieces go by the room without arriving shares: the most that has been seen, less what has been delivered since. | `slow_file_is_fetched_for_ever` |
| The office stopped deducting a delivery once that was durable, and heard the next measurement a little later. Between the two, the room seemed larger. | A plain office hears both in one step. | None forces this race. It was found by reading. |

`files_together_wedge_recipient` and `resent_files_wedge_recipient` must pass again.

**Cost.** One more measurement of the disk for each commit that delivers. If another program fills the disk while shares arrive, pieces can pass their sender's share by up to three times those shares, but never the disk's floor.

**Wrong guess.** That idle half-received pieces stayed on the disk. They did, but removing them was not enough.

**Left, by reading.** A member can hear that a delivery is durable just before it hears the measurement.
