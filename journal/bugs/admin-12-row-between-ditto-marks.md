# An import still dropped a row between two ditto marks

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** "2 new" of three, and exit 0.

**Cause.** We looked for keys in a cell's later lines only. Here the lost row was its first.

**Fix.** Any cell that holds a separator and a key is refused.

**Test.** `stray_quotation_marks_hide_no_row_from_an_import`.

**Cost.** None.

**Tried, and wrong guesses.** Looking at all lines of cells that have several still failed: cells are trimmed, so this one had one line.
