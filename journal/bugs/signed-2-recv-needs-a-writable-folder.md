# `recv` into a pipe read nothing if it could not write to the office's folder

**Found by.** An independent tester (a model).

**How it showed.** With the folder mounted read-only, each `recv` into a pipe exited 1. Version 0.4 read the mail.

**Cause.** [The fix for a killed reader](known-21-recv-saves-again.md) went on without its note only on a full disk.

**Fix.** It also goes on where it may not write.

**Test.** `tests/bugs/receiving/recv_needs_writable_folder.py`.

**Cost.** Such a reader leaves no note, so after a kill its pipe can get a message again.
