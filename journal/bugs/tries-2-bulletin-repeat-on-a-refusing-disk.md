# A bulletin's repeat got 507 on a disk that refuses writes

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** That error says that nothing was accepted, but the bulletin had been delivered.

**Cause.** [Our fix](repeats-8-cut-off-repeat-escapes-a-cancel.md) wrote a note before the code that keeps a repeat from that error.

**Fix.** A refused note counts like refused messages: the repeat gets its id, and the others are `left_out`.

**Test.** `tests/bugs/sending/bulletin_repeat_on_refusing_disk.py`, the tester's.

**Cost.** None.
