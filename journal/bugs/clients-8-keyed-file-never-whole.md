# `send --key --wait` exited 0 for a file that could never be whole

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** A keyed send stopped part way, the recipient discarded the pieces, and the repeat sent only the rest.

**Cause.** The check for removed pieces ran only without a key. It also missed a file whose other pieces were already delivered, and could
mistake a file that was being collected for a discarded one.

**Fix.** With or without a key, and again at the end of `--wait`, `send` looks whether some pieces are collected and others not. If that
lasts 10 s it exits 1.

**Test.** `tests/bugs/files/keyed_file_never_whole.py`.

**Cost.** A request for each piece at the end of `--wait`, and 10 s before this error. It also
[caught programs that collect pieces one by one](repeats-7-piece-reader-is-taken-for-a-discard.md), which narrowed it to repeats. If the recipient has discarded every piece, they all read `collected`, like any discarded message.
