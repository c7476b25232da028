# The drop folder fails a file that was only touched

**Found by.** A model that read the code. The developers (models) reproduced it.

**How it showed.** A file in `sending` is touched after its acceptance. It arrives whole, and ends in `failed`. 10 of 10 runs, and the control passes. Whoever sends it again makes a second message.

**Cause.** `has_changed` in `src/mail/folder/job.rs` takes a new time for new bytes. From reading, `send` does the same before the acceptance, and then sends nothing.

**Fix.** Not attempted. The job could keep the digest that `SteadyFile` has, and compare the bytes once when only the time differs.

**Test.** `folder/touch_fails_a_sound_file.py`, expected to fail.
