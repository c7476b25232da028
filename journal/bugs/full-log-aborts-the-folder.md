# `folder` and `recv --exec` abort when their log's disk is full

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** A message "is tried again ... for ever", and the folder "says why one waits". (docs/applications.md)

**Trigger.** An ordinary fault. Standard error goes to a file, and that disk is full for 6 s. A closed pipe did the same to `folder`.

**How it shows.** Both end with SIGABRT, and the mail stays in the inbox after there is room. Nothing is lost. 4 of 4 runs.

**Cause.** `eprintln!` panics when it cannot write, in src/mail/worker.rs, src/mail/folder.rs and src/folder/*.rs.

**Fix.** Every command writes to standard error through `remark!`, which ignores a failure. Clippy denies `eprintln!` in the program.

**Test.** `full_log_aborts_the_folder.py`
