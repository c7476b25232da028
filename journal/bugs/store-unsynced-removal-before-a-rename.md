# A power cut in a snapshot or a mending could have replaced `bodies` by an empty file

**Found by.** Reading the fix of [the mending](tools-1-mend-forgets-keys.md).

**How it could show.** Nobody has made it happen. It needs a file system that can keep a rename and lose an earlier removal in the same
folder, which ext4 does not.

**Cause.** Both remove the copy's `bodies`, so that the store keeps its own, and then give the new database its name. One sync followed both.

**Fix.** The folder is synced between them.

**Test.** `a_snapshots_file_of_bodies_is_gone_for_good_before_its_database_has_its_name` in the node's disk faults. The tests' power cuts keep a
folder's changes in order, so it checks the order of the calls. It fails without the sync.

**Cost.** One more sync for each new database.
