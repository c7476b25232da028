# `recv` with its output closed collected mail that it wrote nowhere

**Found by.** An independent tester (a model) saw it once. The developers (models) reproduced it.

**How it showed.** `splitmesh recv >&-` collected a message and exited 0. `send <&-` likewise sent an empty message.

**Cause.** Rust's runtime opens `/dev/null` in place of a closed standard stream, before `main`.

**Fix.** A function in `.init_array` notes which streams were closed. `recv` into a pipe and `send` from standard input then refuse. `--out` and `--exec` go on.
The mode of the descriptor could not tell: Python's `DEVNULL` is opened for reading and writing, just as the runtime's is.

**Cost.** One more `unsafe` call. If a wrapper that is itself in Rust has the closed stream, this program gets a real `/dev/null`, and cannot tell.

**Test.** `receiving/recv_collects_with_no_output.py`.
