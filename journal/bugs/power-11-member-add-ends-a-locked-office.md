# `member add` ends an office whose secret is away

**Found by.** An independent tester (a model).

**How it showed.** On a plain office whose key was locked and whose secret had been taken away, `member add` failed and left the office down.

**Cause.** The office [needed the secret to restart](links-5-restart-needs-the-secret.md), and the command tried the key only after it had asked for that restart.

**Fix.** The restart needs no secret, and the command reads the key before it asks for anything.

**Test.** `tests/bugs/access/self_restart_without_secret.py`.

**Cost.** None.
