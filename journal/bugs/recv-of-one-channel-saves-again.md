# `recv --out` saves a file again if its `--channel` differs

**Found by.** An independent tester (a model).

**How it showed.** A `recv --out` ended between saving and collecting. The next, with `--channel` and the same folder, saved the message again and exited 0.

**Cause.** The hidden folder that lists saved files is named after the option `--channel`.

**Fix.** A reader also looks in the hidden folders of the other readers that could have saved its messages: that of all channels, and that of each message's own. If one names such a message, it takes over that folder's lists. The folders' names are as before.

**Test.** `tests/bugs/receiving/recv_of_one_channel_saves_again.py`, both ways round, and with the saved file moved away.
