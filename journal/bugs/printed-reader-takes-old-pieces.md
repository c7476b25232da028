# The printed reader saved a file from 0.5 as loose pieces

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A network was upgraded while a file was half way. The reader saved four messages under one name, and the file was never joined.

**Cause.** The guide said to leave such pieces, and its own readers did not.

**Fix.** Both readers share `must_wait`, which leaves a piece and the later mail of its channel. We weighed hiding pieces in the office. The type is in the encrypted envelope, so every waiting reader would have had to read envelopes to know whether to wake.

**Test.** `printed_reader_takes_old_pieces`.

**Cost.** The bulk reader downloads the waiting pieces again every 5 s until they are joined.
