# A bulletin's repeat that was cut off escaped its cancel and its report

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A repeat for an office that had been left out got Ctrl-C during its commit. `cancel` exited 0, and that office then got the bulletin.

**Cause.** Accepting the messages and adding them to the bulletin are two commits, and the second ended with the request. A crash between them did the same.

**Fix.** Both go on if the client goes away. A repeat first notes the hashes of its messages' keys, by which the cancel and the report find them after a crash. It is accepted only
while the bulletin has not been cancelled.

**Test.** `tests/bugs/sending/cut_off_repeat_escapes_cancel.py`, the tester's, and `crashed_repeat_escapes_cancel.py`, which failed before.

**Cost.** One commit more for a repeat that reaches new offices. After a crash and no further repeat, the report has those offices only as long as their keys last.
