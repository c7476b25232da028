# A restart of the office ended a second `recv --follow`

**Found by.** An independent tester (a model).

**How it showed.** One reader was writing to its pipe when the office restarted. The other exited 1, and said that an earlier `recv` had been cut off.

**Cause.** [The fix for a killed reader](known-21-recv-saves-again.md) took any note for a dead reader's, since only one has the turn. But a restart ends the turn.

**Fix.** A reader holds a lock on its note. Whoever gets the turn first waits for all locked notes, and only then reads the inbox.

**Test.** `tests/once.rs`, `a_reader_waits_for_one_that_is_still_writing...`.

**Cost.** One listing of the office's folder for each turn.
