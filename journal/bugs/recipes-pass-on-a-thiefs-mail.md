# The recipes passed a revoked office's mail on as sound

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A seized office was revoked while its forms waited. The webhook and DHIS2 got them with no mark.

**Cause.** `recv --exec` only set a variable, which no recipe read.

**Fix.** `recv --exec` gives no command such mail, unless it has `--revoked-too`. The mail waits, and the error names the commands that take or discard it. A test in each recipe would have left every copied recipe, and every command of a user's own, as it was.

**Test.** `recipes_pass_on_a_thiefs_mail`.

**Cost.** A successor's mail on that channel waits behind it until a person acts. A command that reads the variable needs the new flag.
