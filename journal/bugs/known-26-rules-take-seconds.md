# Mail leaves under the old rules for a moment after a change (K26, W22)

**Found by.** The project's own documents, which admitted it.

**How it showed.** An online office heard of a merger or a revocation within about 3 s. One on the smaller side of a fresh split goes on for up to
about 30 s. What it sends meanwhile cannot be taken back.

**Cause.** An office keys on its relays' word of a few seconds ago, and heard of changes only by its own pings.

**Fix.** In part. A relay that takes a charter or a revocation hands it to a random part of its offices, so that each gets about 13 copies. In the
simulator all online offices have it within 0.1 s of "Published", where 10 of 11 did not. No rule can end it wholly: the news and a share can cross on
the wire. The owner also had both operators before anyone signed for it, which no protocol can know.

**Test.** The simulator's `online_offices_hear_of_a_merger_and_a_revocation_without_waiting_for_a_ping`. What is left:
`tests/bugs/quorums/merger_takes_seconds.py` and `split_takes_seconds.py`, both expected to fail at times.

**Cost.** About 13 copies of each such update for each office: under 2 KB for a revocation.

**Tried, and wrong guesses.** Asking the relays before each keying, with each relay asking a quorum in turn, would close it for all mail that is
accepted after "Published". That adds two round trips and some hundreds of frames to every message, against about 80 for its shares. Saying
"Published" only once every word has lapsed makes the word exact, but stops no share from leaving. An office could also pause when it loses its own
quorum of operators. That would pass the split's script, but not help one that never reached more than the two. With no wait after the cut, that
script mostly passed, since the office had not yet narrowed its plan to them; from 2 to 9 s it failed 8 of 8. An unasked pong would be smaller than
the update, but offices time their links by pongs.

**What is left.** A fresh split still takes up to 30 s to notice.

**Since 0.7** the commands say so with the word: a published change holds everywhere two minutes later. Waiting those two minutes before the word would stop no share, and would hold up each revocation of a series.
