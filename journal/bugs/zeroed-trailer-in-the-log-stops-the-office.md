# One zeroed block of the log is not mended, and stops the office

Found by an independent tester (a model), and fixed.

**Promise.** An office of one machine mends any one bad block of its log as it meets it.

**How it shows.** The block holds the end of a page that ends in zeros, such as an empty inbox. The office logs that it has mended the block. Yet `/v1/inbox` gives 500, and the office exits at the next delivery. A lone member stops serving. A start that meets such a block rebuilds the database, and no loss was seen. Version 0.6 gave 500 too, but went on in one run.

**Cause.** Of that frame, only the trailer changes. The trailer is made to cancel in the running checksum of SQLite, which is all that `Frames::mend` checks. So it mends only the next frame.

**Fix.** A frame must also have the checksum that the list of versions gives for it, and a start mends whenever the log differs from its sums. The list needs no key, which lies in a page that may be bad too.

**Test.** `damage/zeroed_trailer_in_the_log_stops_the_office.py`, and `each_zeroed_or_stale_block_of_the_log_is_mended_to_the_byte_though_pages_end_in_zeros`. The earlier sweep compared rows after a start, so a rebuild would have hidden a bad mend. This one compares the log's bytes.
