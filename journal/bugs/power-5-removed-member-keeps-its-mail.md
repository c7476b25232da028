# A removed member erased nothing if `data` was a volume of its own

**Found by.** An independent tester (a model).

**How it showed.** It exited with "Permission denied", and left its mail beside its key. `restore` called such a fresh volume not empty.

**Cause.** It stopped at root's `lost+found`.

**Fix.** That folder is passed over. The database, which has the key to the rest, goes first, and an error stops nothing else.

**Test.** `destroying_a_store_leaves_only_the_file_systems_own_folder` in `store/tests/replacing.rs`;
`tests/bugs/members/removed_member_keeps_its_mail.py`.

**Cost.** None.
