# A reissue from an earlier roster kept a seized key that the thief had brought back

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** An office was seized and revoked. The stolen delegate key brought it back. The agency followed the guide, and the seized office
still read new mail.

**Cause.** The reissue asked whether the key was void now, and not whether it had been voided since that roster.

**Fix.** It also counts the entry's voidings of that key. The key then stays void and is listed.

**Test.** `tests/bugs/rotations/thief_brings_back_seized_key.py`, which failed before. Also
`an_earlier_roster_keeps_no_office_that_a_thief_brought_back`.

**Cost.** A key that an honest signer brought back must be named again, if a reissue goes by a roster from before that. A repeat with the same file
remembers it.

**Tried, and wrong guesses.** Two unit tests expected such a key to stay in force unnamed. Sparing what the key in force has written would have kept
them. But a plain reissue writes the thief's entries too, and a theft may be found only after one. So we changed those tests.

**What is left.** Slots and roles keep no history, so a relay or a role that the thief has brought back stays.
`an_earlier_roster_keeps_no_relay_that_a_thief_brought_back` is expected to fail. A place's version shows that it was written since, but any reissue
by the old key writes them all. A list of former keys would be a format that 0.4 cannot read.
