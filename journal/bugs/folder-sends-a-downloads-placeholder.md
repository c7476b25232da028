# The drop folder sends the placeholder of a download

**Found by.** An independent tester (a model).

**How it showed.** A script kept an empty `report.pdf` while it wrote `report.pdf.part`. The recipient got an empty `report.pdf`, and then the true one under another name.

**Cause.** `is_finished` looks at each name alone.

**Fix.** An empty file waits while an unfinished one beside it has the same name up to the first dot. So an abandoned download's placeholder stays in `out`.

**Test.** `tests/bugs/folder/folder_sends_a_downloads_placeholder.py`.

## A download that stalls at its start

**Found by.** An independent tester (a model), with Firefox 153 ESR.

**How it showed.** A server sent 100 KB and paused for 16 s. The recipient got an empty `stall.zip`, and then the true one under another name. Downloads that kept flowing arrived once.

**Cause.** Firefox begins under a random name, such as `urBbVCh-.zip.part`, and takes the file's stem only when more bytes come.

**Fix.** An empty file waits while any `.part` lies beside it, and the log names both. So an abandoned `.part` holds that office's empty files until it is deleted. Other files pass.

**Test.** `tests/bugs/folder/folder_sends_a_stalled_downloads_placeholder.py`.
