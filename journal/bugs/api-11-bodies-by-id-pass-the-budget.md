# `POST /v1/inbox/bodies` held all its rows in memory

**Found by.** An independent tester (a model), on the first fixes after 0.4.0.

**How it showed.** A hundred slow clients that each named 30,000 ids took about 6 MB each, outside `memory_mb`.

**Cause.** The answer kept an inbox row for every id until it had been sent.

**Fix.** It keeps one batch of rows, and eight bytes for each of the rest.

**Test.** `tests/bugs/memory/bodies_post_memory.py`.

**Cost.** Rows after the first 256 are read twice. A request still holds up to 260 kB outside the budget.
