# The drop folder sends half a file if its writer pauses

**Found by.** An independent tester (a model), by reading the documents.

**How it showed.** In two ways. On a file system with no leases, an open file went after a quiet minute. Anywhere, a writer that closes its file and pauses for over 5 s has it sent in two parts.

**Cause.** Quiet was taken for finished.

**Fix.** The first is fixed: with no leases the file stays, and the error says to move the folder. The second is open. After `echo a >f` and a pause, the kernel holds the same state whether or not `echo b >>f` will follow, so no wait and no watch can tell them apart. Watching `sent` does not help, since the append makes a new file in `out`. Taking only renamed files would end it, but then `cp` sends nothing, which is the folder's purpose.

**Test.** `folder_guesses_without_leases` passes. `writer_pauses_with_its_file_closed` is expected to fail.

**Cost.** A drop folder on a file system with no leases sends nothing.

## A write after the acceptance

A writer can reach a file in `sending` by a hard link. It then moved to `sent`, with bytes that had never left. Now it moves to `failed`, with the id of what was sent, and it stays in `sending` while it is open for writing. `file_grows_after_it_was_sent` shows it.

## Why the pause cannot be fixed

In one history a program runs `echo a >f`, and has finished. In the other it runs the same, and will run `echo b >>f` after a time T. Until T, every call and every byte on the disk are the same.

The guide promises the first that its file is sent, with no rename or other sign. So a connector sends it after some finite time, and with a longer T it has sent half of the second. That half may be collected before T, so it cannot be called back. A design must thus drop one of the two promises: that a plainly written file is sent, or that no part of a file is.

This covers only the first half. The second half could be told from a new file of the same name if the first stayed in `out`, but the guide promises that a file leaves `out`, and exporters wait for that.

An independent tester (a model) tried to refute this: it holds. Waiting for the writer's process to end fails, since another process can append, and an exporter that runs for good would send nothing. Checking that the file looks complete fails, since both histories have the same bytes. Holding it at the recipient is only a longer wait.
