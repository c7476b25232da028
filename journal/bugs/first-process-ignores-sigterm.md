# As the first process of a container, `folder` and `recv` ignore SIGTERM

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Trigger.** Plain use. docs/applications.md speaks of running `folder` in a container.

**How it shows.** `folder`, `recv --follow --exec` and `recv --follow --out` run on. An office stops. 1 run.

**Fix.** As process 1, each command that has no handlers of its own exits on SIGTERM and SIGINT, with 128 and the signal's number. The kernel then ends all that it had started.

**Test.** `first_process_ignores_sigterm.py`
