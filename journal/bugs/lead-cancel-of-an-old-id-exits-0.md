# A cancel of a file's old id exited 0 while its repeat went on

**Found by.** A lead of an independent tester (a model), from reading the code. The test below confirmed it.

**How it showed.** A piece had failed, and the same `send` had sent it again under a new id. `cancel` of the old id said that the file would never be delivered.

**Cause.** Nothing tied the two ids together.

**Fix.** `POST /v1/files` marks each earlier file that shares a piece with the new one, which then has `sent_again_as`. `cancel` changes nothing, exits 1 and names that id, unless that
has failed too. Following the mark and cancelling would let a script that clears up failed ids stop files that are wanted.

**Test.** `tests/bugs/files/old_id_cancel_exits_0.py`, which failed before.

**Cost.** That request reads the rows between the first piece and the last. A repeat that shares no piece is another file, as a short message that is sent again is.
