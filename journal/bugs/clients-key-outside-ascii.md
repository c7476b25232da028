# `send --key` refused a key with letters outside ASCII

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** It exited 1, "cannot be sent over HTTP", though only for files of up to 8 MiB.

**Cause.** The key went into a header as it was.

**Fix.** It goes as bytes, and not as text. A first fix escaped such letters, [which made it another key](lead-key-outside-ascii-differs.md).

**Test.** `tests/once.rs`, `one_key_sends_one_thing...`.

**Cost.** None.
