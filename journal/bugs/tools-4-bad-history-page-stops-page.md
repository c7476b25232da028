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

**Damage while the office is off.** That needed two starts, with a failed list between them. Each start now checks the history of a database of up to 64 MiB, or about 380,000 messages, and mends it at once.
That costs a start one read of the file. The test is `tests/bugs/tools/bad_history_page_fails_lists.py`, which was marked as failing before.

**Still open.** A page that goes bad while the office runs, or in a larger database, fails the lists until a restart: `history_page_goes_bad_while_running.py`. Three ways were tried on paper.

- Telling a read error from a bad page by `errno`, and passing over the page. A scan cannot go on beyond it, so each block would have to be looked up alone, which takes minutes at a hub. And `state=failed` would leave out mail with no sign, where it now gives an error.
- Letting the page show the inbox without the sent mail. Its count of failed letters would then read 0, which is a wrong answer.
- Restarting unasked. The mend copies the database, so a hub's mail would stop for many minutes to repair its lists.
