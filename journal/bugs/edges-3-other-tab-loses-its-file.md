# Leaving a file out in one tab destroyed it in the other tab's version

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The second tab's version was kept as a new draft, with a file whose bytes were gone.

**Cause.** Our fix for [api 6](api-6-detached-file-keeps-its-room.md) erased a file as soon as one draft dropped it.

**Fix.** It goes at once only if it is not whole, or the disk is short. Otherwise it waits for the sweep, as in 0.4.

**Test.** `tests/bugs/page/other_tab_loses_attachment.py`;
`a_file_that_is_left_out_of_its_draft_is_erased_at_once_unless_another_tab_could_still_send_it`.

**Cost.** A whole file that was left out keeps its room for up to an hour.

**What is left.** A tab that saves only after that sweep must attach the file again, and the page says so.
