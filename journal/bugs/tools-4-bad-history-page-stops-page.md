# A bad page of the history stopped the staff page and every list, and `doctor` found nothing

**Found by.** An independent tester (a model).

**How it showed.** With one sector zeroed, the page's inbox and `GET /v1/messages` gave 500, after restarts too.

**Cause.** Lists pass over a block that fails its checksum, but not over a page that SQLite cannot parse. No start checked the history's own
tables, which can take tens of gigabytes.

**Fix.** A read that meets such a page leaves the file `data/suspect`. `doctor` then reports `disk_error`, and the next start checks the
history and [mends](tools-1-mend-forgets-keys.md) it.

**Test.** `tests/bugs/page/bad_history_page_stops_page.py`.

**Cost.** That restart reads the whole database and copies it.

**What we got wrong.** A list cannot simply pass over the page. SQLite reports a read error in the same words, so a list
would then leave sound mail out for an error that passes.

**Damage while the office is off.** That needed two starts, with a failed list between them. Each start now checks the history of a database of up to 64 MiB, or about 380,000 messages, and mends it at once.
That costs a start one read of the file. The test is `tests/bugs/damage/bad_history_page_fails_lists.py`, which was marked as failing before.

**Damage while it runs.** The lists failed until a restart. SQLite does keep each file's last `errno`, so a bad page can be told from a read error: it is one if no call on this connection has failed.
A list then goes around it, in ranges that halve as they near it. A block that no index leads to is read directly, so only what the mend would lose too is left out, with a warning. Such a message reads as `corrupt`, so the page shows it as damaged or leaves it out. `doctor` still says `disk_error`.
The tests are `history_page_goes_bad_while_running.py`, and `lists_keep_sound_history.py` for a read error and a bad index. Both failed before.

**Left, by reading.** Lists still fail until the restart once that connection has met a read error, or if the page hides over 4,096 blocks, or 524,288 messages.

**What that fix missed.** An independent tester (a model) found that a bad page of the first index still failed the staff page, since a lookup never tried the second. It does now: `bad_index_page_stops_sent_folder.py`.

**Not taken.** Showing the page's inbox without the sent mail would count no failed letters. Restarting unasked would stop a hub's mail for many minutes to repair its lists.
