# A member that restarts itself swallows SIGTERM

**Found by.** An independent tester (a model).

**How it showed.** The other two members restarted, so the third began to start again. SIGTERM came at that moment, and it served on.

**Cause.** A signal and a restart set the same stop flag, and the process started again whenever a restart had been asked for.

**Fix.** Signals are noted apart, and one that has come calls the restart off. From that check on, a signal ends the process at once.

**Test.** `tests/bugs/operators/restart_swallows_sigterm.py`.

**Cost.** None.
