# `send --wait` still exits 0 for some files that their recipient has lost

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it shows.** A piece has no spare, and its recipient loses its disk before it has saved the file. The file reads `delivered` with `lost_by_recipient`, and a repeat
of `send --wait` exits 0. That happens under `--key`, and with no key if the lost try of that piece was followed by one that failed.

**Cause.** `--wait` takes `delivered` for success whatever its reason, and [our fix](lead-repeat-of-a-lost-file-exits-0.md) looks only at the latest tries of a `send` with no
key. The second case is new with [another fix of ours](tries-1-saved-file-reads-failed.md): it exited 4 before.

**Fix.** For the second case, `has_lost_piece` looks at every try. None was tried for the first. The tester's guess: have `--wait` fail on that reason.

**Test.** `tests/bugs/repeats/lost_first_try_exits_0.py`, which failed before. `keyed_repeat_of_lost_file.py` is expected to fail.

**Cost.** None.
