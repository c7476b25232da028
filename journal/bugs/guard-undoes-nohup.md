# Under `nohup`, a hang-up ends the command of `recv --exec`

**Open.** Found by an independent tester (a model) in 0.7.0.

**Promise.** A command gets a message again only if it has failed, or after a crash (docs/applications.md).

**How it shows.** `nohup splitmesh recv --exec CMD &` is at work when its terminal closes. `recv` lives on. Its command is ended, and gets the message again.

**Cause.** The guard (src/mail/recv/guard.rs) installs a handler for SIGHUP, SIGINT, SIGQUIT and SIGTERM. A program that it starts gets the default action for those, even if they were ignored.

**Fix to try.** Leave a signal alone that is ignored already, or give the shell [a process group of its own](ctrl-c-leaves-half-a-message.md).

**Test.** `applications/guard_undoes_nohup.py`
