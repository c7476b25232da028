# One stray quotation mark hid the rest of a sheet from the import

**Found by.** An independent tester (a model), on real processes.

**How it showed.** "2 new" and exit 0, with three rows passed over.

**Cause.** The CSV reader takes the rest of the file for a cell whose quote never closes.

**Fix.** An open quote at the end is refused with its line. So is a cell of several lines that holds a key, since two stray quotes hide the rows
between them.

**Test.** `stray_quotation_marks_hide_no_row_from_an_import`.

**Cost.** None.
