# Two `recv --out` handed the same mail over after a restart of the office

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One reader had saved 1,500 messages, and was printing their paths to a slow worker, when the office restarted. A second saved them all again.

**Cause.** A restart ends a reader's turn. The next waited for one that was still at work only if that wrote to a pipe.

**Fix.** A reader that saves holds a locked note in the office's folder too, until it has collected.

**Test.** `tests/bugs/files/living_saver_is_not_waited_for.py`, the tester's.

**Cost.** An empty file for each batch. As for a pipe, it is not seen at another member, or written where the folder is read-only.
