# Erasing a letter erased a file that an unreadable letter shared

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it, and failed before the fix.

**How it showed.** Two drafts shared a file. One was discarded while the other's record could not be read. The error passed, and that draft was back without its file.

**Cause.** Only a letter's own record said which files it has.

**Fix.** Each save also writes an empty document for each file, whose name ties it to the letter. Names lie in the database, apart from the records. A letter that 0.4 saved last has none.

**Test.** `tests/bugs/page/unread_draft_loses_shared_file.py`. It also checks that the file goes with the last letter.

**Cost.** A row for each attached file.

**Weighed.** Erasing no file while any letter is unreadable would keep discarded files for 30 days, also on a full disk.
