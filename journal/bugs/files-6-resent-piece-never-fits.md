# A failed piece could not be sent again if its file took over half of a limit

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The first of seven pieces had failed, and the others had arrived. `send` got 507 for good, with 24 of 40 MiB in use.

**Cause.** [Our own fix](record3-1-two-files-wedge-the-outbox.md) counted all later pieces as still to come.

**Fix.** `send` marks such a piece with the header `Resent-Piece`, and it then needs only its own room.

**Test.** `tests/bugs/files/resent_piece_never_fits.py`, the tester's.

**Cost.** A program that sends pieces itself must give that header too. The office could find the later pieces only by reading every envelope in its outbox.
