# `recv --out` saves a file again if its `--channel` differs

**Found by.** An independent tester (a model).

**How it showed.** A `recv --out` ended between saving and collecting. The next, with `--channel` and the same folder, saved the message again and exited 0.

**Cause.** The hidden folder that lists saved files is named after the option `--channel`.

**Fix.** None yet. A reader could also look at the lists of readers whose channels overlap its own.

**Test.** `tests/bugs/receiving/recv_of_one_channel_saves_again.py`, expected to fail.
