# The drop folder fails a file that was only touched

**Found by.** A model that read the code. The developers (models) reproduced it.

**How it showed.** A file in `sending` is touched after its acceptance. It arrives whole, and ends in `failed`. 10 of 10 runs, and the control passes. Whoever sends it again makes a second message.

**Cause.** `has_changed` in `src/mail/folder/job.rs` took a new time for new bytes. So did `send` before the acceptance.

**Fix.** A job keeps the digest of its first try in place of the size and time. If the time differs, or the connector has restarted, the bytes are compared. That also finds a rewrite of the same size in the same second, which a restart hid.

**Cost.** One more reading of such a file. One that is touched between its taking and its first try has no digest yet. It still fails, and nothing of it is sent.

**Test.** `folder/touch_fails_a_sound_file.py`.
