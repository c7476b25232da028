# The page's timed erasure took a piece out of a whole letter

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A piece whose labels were damaged was listed as a blank item, and a clerk removed it. It healed and rejoined its letter, so Removed
was empty. An hour later the piece was collected, and the file was lost.

**Cause.** Our fix for damaged items filed a healed piece under its letter, and left the mark of removal under its old id.

**Fix.** The sweep drops a mark whose message now belongs to another item.

**Test.** `tests/bugs/page/removed_stub_erases_letters_piece.py`.

**Cost.** The sweep reads the labels of each single message that it erases.
