# The drop folder sends the placeholder of a download

**Found by.** An independent tester (a model).

**How it showed.** A script kept an empty `report.pdf` while it wrote `report.pdf.part`. The recipient got an empty `report.pdf`, and then the true one under another name.

**Cause.** `is_finished` looks at each name alone.

**Fix.** An empty file waits while an unfinished one beside it has the same name up to the first dot. So an abandoned download's placeholder stays in `out`. No real browser was tried.

**Test.** `tests/bugs/folder/folder_sends_a_downloads_placeholder.py`.
