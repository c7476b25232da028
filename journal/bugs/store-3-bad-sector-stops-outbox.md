# One unreadable sector stopped all mail to a recipient, and every backup

**Found by.** An independent tester (a model).

**How it showed.** With a lasting EIO under one queued message, it and 5 to 7 sound ones waited for good.

**Cause.** Every read error was taken for one that passes.

**Fix.** `store/bad_sectors.rs` calls content damaged once reading it has failed three times over 10 s, with no success between, while an
uncached read elsewhere in the file worked each time. The message then fails as `corrupt`. A backup leaves it out, and says so.

**Test.** `tests/bugs/damage/bad_sector_stops_outbox.py`; `a_failed_read_of_a_queued_message_is_tried_again` still holds for a passing error.

**Cost.** Mail to that recipient waits for those 10 s. A sector that would have come back later costs its message.
