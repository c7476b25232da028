# `recv --exec` cannot collect at an office of 0.6

Found by an independent tester (a model). [The fix for late collects](late-collect-hides-a-stopped-command.md) made it, so no release has it.

**How it showed.** The program has been replaced, and its office has not been restarted. `recv --exec` runs the command, and then exits with "unknown field `claim`". The message stays, so the next worker runs the command again.

**Cause.** The collect named its claim, and 0.6 refuses fields that it does not know.

**Fix.** After a 400, `recv` collects without the claim. At such an office a late collect is as unguarded as it was in 0.6.

**Test.** `receiving/exec_at_an_office_of_06.py`
