# A reissue signed a stale file as checked, and undid a published revocation

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The office's disk was slow, and a revocation reached it while `reissue --office` waited. The command said "Published", and the
seized key read mail.

**Cause.** The command took "checked" from the office's memory, and then the list from its file, which another thread writes later.

**Fix.** Every signer's command now asks the running office for its roster.

**Test.** `tests/bugs/reissues/reissue_reads_unsaved_roster.py`.

**Cost.** The roster crosses the API a few times for each command.

**Tried, and wrong guesses.** We had read the file on purpose, since `POST /v1/roster` waits for it to be saved. That covers only what came before the
request.
