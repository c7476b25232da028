# A bad first page at every member stopped the office

**Found by.** The developers (models), in the first whole run of the scripts after [members stopped repairing](../one-members-damage.md).

**How it showed.** Both members of an office had a bad list of free pages, and every row was sound. Each waited to copy from the other. Under 0.6 each had repaired itself.

**Cause.** The new rule took any damage for a possible loss of rows.

**Fix.** A member rebuilds its database if the first page alone fails its checksum, since that page has no row.

**Test.** `every_write_meets_a_bad_page`, unchanged.

**What is left.** If every member has a bad page of an index, the office still waits for the `repair` that `doctor` names.
