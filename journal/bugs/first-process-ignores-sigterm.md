# As the first process of a container, `folder` and `recv` ignore SIGTERM

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Trigger.** Plain use. docs/applications.md speaks of running `folder` in a container.

**How it shows.** `folder`, `recv --follow --exec` and `recv --follow --out` run on. An office stops. 1 run.

**Fix to try.** The handler that `connectors` 7 needs.

**Test.** `first_process_ignores_sigterm.py`
