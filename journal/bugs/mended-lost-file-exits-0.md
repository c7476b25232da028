# `send --wait` still exits 0 for some files that their recipient has lost

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it shows.** A piece has no spare, and its recipient loses its disk before it has saved the file. The file reads `delivered` with `lost_by_recipient`, and a repeat
of `send --wait` exits 0. That happens under `--key`, and with no key if the lost try of that piece was followed by one that failed.

**Cause.** `--wait` takes `delivered` for success whatever its reason, and [our fix](lead-repeat-of-a-lost-file-exits-0.md) looks only at the latest tries of a `send` with no
key. The second case is new with [another fix of ours](tries-1-saved-file-reads-failed.md): it exited 4 before. We keep that fix, since its bug needed no lost disk.

**Fix.** None was tried, for lack of time. The tester's guess: have `--wait` fail on that reason, and have `has_lost_piece` look at every try.

**Test.** `tests/bugs/repeats/keyed_repeat_of_lost_file.py` and `lost_first_try_exits_0.py`, expected to fail.
