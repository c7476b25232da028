# Mail leaves under the old rules for some seconds after a change (K26, W22)

**Found by.** The project's own documents, which admitted it.

**How it showed.** An online office hears of a merger or a revocation within about 3 s. One on the smaller side of a fresh split goes on for up to
about 30 s. What it sends meanwhile cannot be taken back.

**Cause.** An office keys on its relays' word of a few seconds ago.

**Fix.** None yet. No rule can end it wholly: the news of a merger and a share can cross on the wire, and a share that has left cannot be recalled.
The owner also had both operators before anyone signed for it, which no protocol can know. But the window can be narrowed, so we do not claim that no
fix is possible.

**Test.** `tests/bugs/known/merger_takes_seconds.py` and `split_takes_seconds.py`, both expected to fail.

**Tried, and wrong guesses.** Argued, and not built. Asking the relays before each keying, with each relay asking a quorum in turn, would close it for
all mail that is accepted after "Published". That adds two round trips and some hundreds of frames to every message, against about 80 for its shares.
Saying "Published" only once every word has lapsed costs mail nothing and makes the word exact, but stops no share from leaving.
An office could also pause when it loses its own quorum of operators. That would pass the script, but not help one that never reached more than
the two. With no wait after the cut, the script mostly passed, since the office had not yet narrowed its plan to them; from 2 to 9 s it failed 8 of 8.
