# Files that come by way of a mailbox wedge each other

**Found by.** An independent tester (a model) who tried to break [our fix](files-12-files-stall-at-times.md), on real processes. The code before that does the same.

**How it showed.** Two files of 28 MiB were held for an office with 64 MiB of room. Each stopped at five of its seven pieces, for good.

**Cause.** A sealed delivery meets only the rule for one message, and is never asked whether the rest of its file fits.

**Fix.** None was tried. A parcel that waits holds up all its sender's held mail, so the same question there would stop mail that now passes. Free some room, or cancel one file and discard its pieces.

**Test.** `tests/bugs/files/held_files_wedge_recipient.py` is expected to fail.
