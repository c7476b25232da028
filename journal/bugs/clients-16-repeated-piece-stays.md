# A piece that came again after its file stayed in the inbox

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** After pieces 0, 1, 2, 2 the file was saved, and each later `recv` said "Not whole yet".

**Cause.** The scan forgot a file once it was whole, so the repeat began another.

**Fix.** Later pieces of a whole file join it, and are collected with it. A piece 0 ends that, since it begins a new sending of the same
file.

**Test.** `tests/once.rs`, `a_piece_that_follows_its_whole_file...`.

**Cost.** A repeat that arrives after the file was collected, lies far behind it, or is piece 0, cannot be told from the start of another
sending. It is still reported, and `--discard` removes it.
