# The drop folder sends the placeholder of a download

**Found by.** An independent tester (a model).

**How it showed.** A script kept an empty `report.pdf` while it wrote `report.pdf.part`. The recipient got an empty `report.pdf`, and then the true one under another name.

**Cause.** `is_finished` looks at each name alone.

**Fix.** None yet. An empty file could wait while an unfinished one of its stem lies beside it.

**Test.** `tests/bugs/folder/folder_sends_a_downloads_placeholder.py`, expected to fail.
