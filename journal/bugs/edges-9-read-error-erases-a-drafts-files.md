# A read error that passed erased a draft's sound files

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A draft's record was unreadable for 20 s while another draft was erased. It came back without its file.

**Cause.** Files count as unused if no letter lists them, and a letter that could not be read listed none.

**Fix.** While any letter cannot be read, only the files of letters that are being erased go. A letter that stays damaged for 30 days is erased, as a
revoked token's is.

**Test.** `tests/bugs/page/passing_error_erases_drafts_file.py`.

**Cost.** Files that nothing needs can keep their room for those 30 days.

**Tried, and wrong guesses.** Erasing no file at all while a letter is damaged would keep erased letters' files for ever, since nobody can list or
erase that letter.
