# A killed `recv --out` saved its messages again

**Found by.** Known by design, and documented.

**How it showed.** Up to 4,096 files appeared twice if `recv` was killed, or lost its office, between saving and collecting.

**Cause.** Nothing recorded which files had been saved.

**Fix.** Before it names its files, `recv` writes their ids and inodes into its hidden folder. The next reader of that folder and channel
uses a listed file that is still there and has the message's bytes, and prints its path. A lost office is now waited for.

**Test.** `tests/bugs/known/killed_recv_saves_twice.py`; `tests/once.rs`, `what_a_cut_off_recv_has_saved...`.

**Cost.** Two more syncs for each batch. What is left has no fix: a pipe, and a file that was moved away between the kill and the next run,
get the message again. The write and the collect are in two systems, and nothing tells `recv` whether the missing bytes were used or thrown
away.

**Tried and set aside.** Taking a listed draft that is gone for a saved file would cover moved files too. But a script that empties the
folder after a failed run would then lose mail, which is worse than a repeat.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Record the intent before each
handover, and ask the user about a doubtful one. It cannot be done once with nobody asked.
