# An interrupted letter's record was rebuilt under old names

**Found by.** An independent tester (a model), by reading.

**How it showed.** After a crash between accepting a batch and recording it, and a rename, the sweep would look for the
batch's keys under another office or none. A day later, "Send the rest" would send it again.

**Cause.** `record_lost_batch` looked the stored names up in the present roster.

**Fix.** It uses the ids that the letter was written for, by the function that sends it.

**Test.** `crates/node/tests/api/keeping.rs`, `a_letter_whose_record_was_lost...`, which renames the recipient before the crash.

**Cost.** None.
