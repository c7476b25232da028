# A file that is still being written is moved to `failed/`

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A file is sent once no program has it open for writing". (docs/applications.md)

**Trigger.** Plain use. A copy stalls for over 5 s with its file open, and the folder cannot open it just then. Either the writer holds a write lease, as Samba does with `kernel oplocks`,
  or the file is another user's with mode 0600 until it is whole, as with `cp -p`. A script stands for both writers.

**How it shows.** The writer finishes with no error, and the whole, readable file lies in `failed/` with "it cannot be read: Resource temporarily unavailable" or "Permission denied". 4 of 4 runs with a lease, and 2 of 2 with `--mode`.

**Cause.** `Outgoing::take` in src/mail/folder/outgoing.rs skips both checks if `open_regular` fails. `Job::send` then takes any error of `open` as final.

**Fix.** No error of `open` fails a regular file. A writer's lease means that it is being written. One that may not be read stays in `out`, with a line that says so. Our first try still failed the script, since rustix's error is not an `io::Error`.

**Test.** `folder_fails_a_file_that_is_being_written.py`

**Cost.** A file that can never be read stays in `out`, where 0.6 moved it to `failed`.
