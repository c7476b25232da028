# The drop folder sends half a file if its writer pauses

**Found by.** An independent tester (a model), by reading the documents.

**How it showed.** In two ways. On a file system with no leases, an open file went after a quiet minute. Anywhere, a writer that closes its file and pauses for over 5 s has it sent in two parts.

**Cause.** Quiet was taken for finished.

**Fix.** The first is fixed: with no leases the file stays, and the error says to move the folder. The second is open. After `echo a >f` and a pause, the kernel holds the same state whether or not `echo b >>f` will follow, so no wait and no watch can tell them apart. Watching `sent` does not help, since the append makes a new file in `out`. Taking only renamed files would end it, but then `cp` sends nothing, which is the folder's purpose. That argument has had no second reader.

**Test.** `folder_guesses_without_leases` passes. `writer_pauses_with_its_file_closed` is expected to fail.

**Cost.** A drop folder on a file system with no leases sends nothing.
