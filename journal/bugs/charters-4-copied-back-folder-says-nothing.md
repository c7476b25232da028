# A `data` folder that was copied back gave no warning

**Found by.** An independent tester (a model), on real processes.

**How it showed.** `data` was put back with `cp -a`. Accepted mail was gone, and nothing said `store_rolled_back`. With the same inodes it did.

**Cause.** The warning came with the step from a held epoch to none. A store that knows itself for a copy has taken that step before it hears the relays.

**Fix.** It comes when the relays first say that a start was missed, if the store began as [neither new nor restored](charters-3-plain-founder-serves-alone.md). A folder that was only moved has missed none.

**Test.** `tests/bugs/members/copied_back_folder_says_nothing.py` failed on the code before.

**Cost.** None.
