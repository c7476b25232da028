# A bad page of the history stopped the staff page and every list, and `doctor` found nothing

**Found by.** An independent tester (a model).

**How it showed.** With one sector zeroed, the page's inbox and `GET /v1/messages` gave 500, after restarts too.

**Cause.** Lists pass over a block that fails its checksum, but not over a page that SQLite cannot parse. No start checked the history's own
tables, which can take tens of gigabytes.

**Fix.** A read that meets such a page leaves the file `data/suspect`. `doctor` then reports `disk_error`, and the next start checks the
history and [mends](tools-1-mend-forgets-keys.md) it.

**Test.** `tests/bugs/tools/bad_history_page_stops_page.py`.

**Cost.** Those lists fail until that restart, which reads the whole database and copies it.

**What we got wrong, and what is left.** A list cannot simply pass over the page. SQLite reports a read error in the same words, so a list
would then leave sound mail out for an error that passes.
