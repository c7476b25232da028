# A killed `recv --out` saved its messages again

**Found by.** Known by design, and documented.

**How it showed.** Up to 4,096 files appeared twice if `recv` was killed, or lost its office, between saving and collecting.

**Cause.** Nothing recorded which files had been saved.

**Fix.** Before it names its files, `recv` writes their ids and inodes into its hidden folder. The next reader of that folder and channel
uses a listed file that is still there and has the message's bytes, and prints its path. A lost office is now waited for.

A pipe, and a file that has been moved away, cannot be looked at. The write and the collect are in two systems, and nothing tells `recv`
whether the bytes were used or thrown away. That was first said to have no fix, until an independent reader (a model) saw that it can ask. Before it writes to a
pipe, `recv` now leaves a note in the office's folder. A message with such a note, or whose listed file has gone, stops the next `recv`,
which names it. The user then gives `--discard ID` or `--again`.

**Test.** `tests/bugs/receiving/killed_recv_saves_twice.py` and `killed_recv_pipes_twice.py`; `tests/once.rs`, `what_a_cut_off_recv_has_saved...`.

**Cost.** Two more syncs for each batch, and one for each message to a pipe. An unattended reader stops after such a kill, unless it gives `--again`.
The note is not seen at another member, nor a folder's list by a reader of another folder. A reader that cannot write there, as on a full disk, leaves none.
The first version took any leftover draft with a listed inode for a file that was never saved. Its test failed at times, when a draft reused the inode of a deleted file.

**Tried and set aside.** Taking a listed draft that is gone for a saved file would need no question. But a script that empties the
folder after a failed run would then lose mail, which is worse than a repeat. An option that collects all messages in doubt at once was written and
taken out: a second kill can put a file in doubt that was never saved, and nobody checks thousands.
