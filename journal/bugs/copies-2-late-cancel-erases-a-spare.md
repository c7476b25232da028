# A cancel that came too late erased a spare of a whole file

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A cancel of a whole file's first piece said that it had been delivered. The recipient then lost its disk, and the file was lost.

**Cause.** [Our own fix](lead-spares-that-nobody-can-collect.md) judged a file by the ids that a cancel named, so any lone piece lacked the rest. We had seen that, and wrongly listed it as a cost.

**Fix.** Pieces' spares go only if the cancel also names a message that can no longer arrive.

**Test.** `tests/bugs/files/stopped_file_keeps_the_outbox.py`. The tester's script failed on the code before, and passes.

**Cost.** The pieces of a `send` that was cut off, and that have all arrived, can again not be cancelled. The office has no index of pieces by file, so it cannot tell them from those of a whole one. Repeat the
`send`, or have the recipient discard them. `tests/bugs/files/cut_off_file_keeps_the_outbox.py` is expected to fail.

**Why that stays open.** `DELETE /v1/messages/ID?erase_spare=true` now frees such a piece, but `cancel` does not ask for it. A program may still be handing the file over, and
would finish it with no spares. The office would have to refuse that file's later pieces, from single sends, batches, bulletins and the page. No code was tried for that.
