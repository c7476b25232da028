# `recv --follow` into a pipe exits at a restart of the office, half way through a large file

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `--follow` "keeps taking messages as they come, and waits whenever the office is not up" (docs/cli.md).

**Trigger.** An ordinary fault. The office is down for 3 s while a file of over 8 MiB is piped.

**How it shows.** Exit 1, with 8 of 20 MiB in the pipe. The message stays in the inbox, and standard error says so. 3 of 3 runs. A message of 8 MiB passes.

**Cause.** `Reader::pipe` in src/mail/recv.rs makes any error after the first byte final, though `Item::read` asks for each stretch by itself.

**Fix.** Once the pipe has had a byte, each further stretch is asked for through `Reader::through_outages`, as the collect is. Without `--follow` or `--wait`, that waits 30 s.

**Test.** `follow_dies_in_a_large_file.py`
