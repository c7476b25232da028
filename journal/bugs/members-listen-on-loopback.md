# On stock Debian, members listen on loopback and never meet

**Found by** an independent tester (a model).

**How it showed.** Each machine's `/etc/hosts` gave its own name as 127.0.1.1. Both `member add` commands succeeded, no member joined, and the office stopped at its next restart.

**Cause.** A member listened on its address as its own machine resolves it.

**Fix.** If a name other than `localhost` resolves to loopback, the member listens on all addresses. Any other name is bound as before, so no working office opens a wider port.

**Test.** `package/members_listen_on_debians_loopback_name.py`. Its three machines share one network, so each now has a port of its own. It still fails without the fix.
