# `overdue` lasts for as long as its recipient is silent

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** Shares have left, and the recipient never answers. The message is neither `delivered` nor `failed`.

**Test.** `tests/bugs/known/overdue_has_no_end.py` is expected to fail.

**Why it is open.** The sender hears the same whether the recipient stored the message and lost its link, or lost its link first. After any fixed
time, `failed` would be wrong in the first case and `delivered` in the second. `failed` with `maybe_delivered` would only rename `overdue`, and throw
away the true answer if the office returns.

**What to do.** Revoke an office that is gone for good. Its mail then fails with `maybe_delivered`.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Keep a verdict that is
written once at a quorum of relays, where the first of "stored" and "abort" wins. It would cost much.
