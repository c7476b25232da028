# A repeated `send` sent again a file that may have been delivered

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it.

**How it showed.** All pieces had failed with `maybe_delivered`. The same `send`, which the guide advises, sent them all again and exited 0.

**Cause.** It took `failed` for "has not arrived".

**Fix.** [One rule](repeats-3-send-after-cancel-sends-a-tail.md) now says which pieces go again. This repeat sends nothing, exits 4, and says to ask the recipient.

**Test.** `tests/bugs/files/file_in_doubt_is_sent_twice.py`, which failed before.

**Cost.** For a day, until its keys expire, sending that file again takes a new `--key`.
