# The cell "South Sudan, health" put an office in the group Sudan

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The import succeeded, and that office got Sudan's bulletin.

**Cause.** Spaces separated groups, as commas did.

**Fix.** Words with only spaces between make a bad row, whose message gives both ways to write it. The tester suggested that only for cells with a comma, but a plain "South Sudan" leaks too, and nothing tells it from "congo health". A cell that only repeats groups that its office has is still read, so an old sheet imports unchanged. Line breaks, and Arabic and Chinese commas, separate too.

**Test.** `country_with_a_space_joins_another_group.py` and `cell_with_spaces_joins_no_group.py`, in `tests/bugs/sending`.

**Cost.** A sheet that adds groups with spaces between, as the guide of 0.6 did, must be given semicolons. An office that 0.6 put in a wrong group stays there until its row is corrected.
