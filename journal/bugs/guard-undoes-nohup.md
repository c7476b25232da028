# Under `nohup`, a hang-up ends the command of `recv --exec`

**Found by.** An independent tester (a model) in 0.7.0.

**Promise.** A command gets a message again only if it has failed, or after a crash (docs/applications.md).

**How it shows.** `nohup splitmesh recv --exec CMD &` is at work when its terminal closes. `recv` lives on. Its command is ended, and gets the message again.

**Cause.** The guard (src/mail/recv/guard.rs) installs a handler for SIGHUP, SIGINT, SIGQUIT and SIGTERM. A program that it starts gets the default action for those, even if they were ignored.

**Fix.** No hang-up reaches [the guard's own session](../guard-in-its-own-session.md), and it now handles only SIGTERM.

**Test.** `applications/guard_undoes_nohup.py`
