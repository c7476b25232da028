# A repeat says that a saved file was removed, and the next sends it twice

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** An early piece failed while the last arrived, and was sent again. The recipient saved the file. The next `send` exited 1, and its
advice delivered a second file.

**Cause.** `check_none_removed` asks for each piece by id. The last piece's id stands for the old bundle, which reads `failed` for good.

**Fix.** `GET /v1/messages?key=` gives the message that has a key, with its own state. `send` asks for each piece that way. A piece that was given up is no sign of a
discard, since it or another try of it may have arrived.

**Test.** `tests/bugs/files/resent_file_is_called_removed.py`, which failed before.

**Cost.** A repeat with no `--key` needs an office of this version.
