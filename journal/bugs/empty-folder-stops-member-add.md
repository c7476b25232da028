# A killed `member add` left a folder that stopped its repeat

**Found by.** An independent tester (a model), as a lead.

**How it showed.** The repeat said "cannot create: File exists".

**Cause.** The command makes its folder first, and takes none that is there.

**Fix.** It first removes that folder if it is empty. One that a later kill has left partly filled is still refused, since it may be a member's.

**Test.** `members/empty_folder_stops_member_add.py`.
