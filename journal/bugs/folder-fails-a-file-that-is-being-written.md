# A file that is still being written is moved to `failed/`

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "A file is sent once no program has it open for writing". (docs/applications.md)

**Trigger.** Plain use. A copy stalls for over 5 s with its file open, and the folder cannot open it just then. Either the writer holds a write lease, as Samba does with `kernel oplocks`,
  or the file is another user's with mode 0600 until it is whole, as with `cp -p`. A script stands for both writers.

**How it shows.** The writer finishes with no error, and the whole, readable file lies in `failed/` with "it cannot be read: Resource temporarily unavailable" or "Permission denied". 4 of 4 runs with a lease, and 2 of 2 with `--mode`.

**Cause.** `Outgoing::take` in src/mail/folder/outgoing.rs skips both checks if `open_regular` fails. `Job::send` then takes any error of `open` as final.

**Fix to try.** Take `EWOULDBLOCK` as "open for writing". Leave a regular file that cannot be read in `out/`, and say why it waits.

**Test.** `folder_fails_a_file_that_is_being_written.py`
