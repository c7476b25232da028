# A flawed batch is accepted without one of its parts

**Found by.** An independent tester (a model).

**How it showed.** A batch of two parts got 202 and one id. After a byte order mark the first part was dropped, and after an early end mark the second.
With a bare line feed before a boundary, the second part went to the recipient of the first, inside its message.

**Cause.** `http/multipart.rs` skips any preamble and epilogue, and knows a boundary only after CR LF. RFC 2046 allows that.

**Fix.** Every byte that the parser skips or gives out passes one check, which refuses the batch if a part seems to begin there. Refusing any `--BOUNDARY` would have been simpler,
but a doubled end mark, or a line that only starts like a short boundary, loses nothing. It costs a second search of each batch, which was not timed.

**Test.** `tests/bugs/sending/batch_drops_a_part.py`, and `no_part_is_dropped_or_joined_to_another`.

**Left.** An independent tester (a model) showed that two parts are still joined if the boundary follows no line break, a bare CR, a space or a byte order mark. RFC 2046 makes that content.
