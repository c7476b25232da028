# `member remove` erases the last sound database

**Found by** an independent tester (a model).

**How it showed.** A bit had flipped at the first of three members. The other two were removed, and erased their stores. The first then needed `repair --lose-mail`, and a note was lost.

**Cause.** The member that stayed read its bodies afresh, but not its database. Members of an office of two never checked theirs at all.

**Fix.** A living member goes only once one that stays has read its whole database since the removal began (`member/parting.rs`). Two members check and copy as three do.

The first version of this hung in one run of two. Every second try for a snapshot went to another member in turn, and those included the one just removed. The next try came a minute later, and went there too. Removed members are now passed over, and the rest between tries begins at 2 s.

**Test.** `members/removal_erases_the_last_sound_database.py`.
