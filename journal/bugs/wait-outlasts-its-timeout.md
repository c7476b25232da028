# `send --wait --timeout 3` takes two minutes if the office is paused

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `--timeout D` "ends that wait with exit code 5" (docs/cli.md).

**Trigger.** An ordinary fault. The office is stopped with SIGSTOP after the id is printed.

**How it shows.** Exit 5 after 121 and 123 s. 2 of 2 runs.

**Cause.** `wait` in src/mail/send.rs checks the time only between requests, and `Client::open` lets each take 120 s.

**Fix.** Each request of a wait, also a bulletin's, ends at most 5 s after `--timeout` (`Client::for_at_most`).

**Test.** `wait_outlasts_its_timeout.py`
