# Two large files that each fitted wedged the outbox for good

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Two files of 80 MiB were sent at once, with 100 MiB for that recipient. Neither arrived, no piece could be cancelled, and other mail got 507.

**Cause.** [Our own fix](known-4-spares-give-way.md) counts spares. A piece stays a spare until its whole file is collected, so two halves could fill the limit.

**Fix.** A piece is accepted only while the rest of its file fits too, in each limit and on the disk. The file that last had a piece accepted can then always
finish, and frees room for the one before. A file that is larger than a limit is refused at its first piece. Keys do not count against a piece, or a file's
own would stop it halfway. Members keep no content type in their log, so the command carries the size of the rest.

**Test.** `tests/bugs/files/two_files_wedge_the_outbox.py`, and `a_piece_is_taken_only_while_the_rest_of_its_file_fits` in the node's API tests.

**Cost.** One of two such `send`s exits 1, and must be repeated. Pieces can take a token's part past its limit by their keys.

**Tried on paper.** A table of promised room needs expiry for abandoned files, and members would have to share it. Letting later pieces pass the limits lets any
token pass them.

**What is left.** The files of one letter are judged one by one. A file that is abandoned keeps its delivered pieces until the recipient discards them.
