# Mail to an office behind a proxy with few connections is stranded after a restart

**Found by.** An independent tester (a model), as a lead. Its probe showed it again, on real processes.

**How it shows.** A proxy allows 42 connections, of 120 relays. Mail that is sent just after the office restarts reads `stalled`, and then fails as `stranded`, in about one restart of eight. Later mail arrives. Those figures are the tester's, who saw none in 65 with 60. The script, with 12 restarts, showed it in 6 of 10 runs.

**Cause.** By reading, and not traced. The message is keyed for the links that the recipient had, and after its restart the proxy has let through others. It is asked to link to the ledger's slots, and the proxy refuses. A ledger is
[never extended](weaker-26-stranded-mail.md).

**Test.** `tests/bugs/outages/capped_proxy_strands_mail.py`. It passes since [rescues](../rescues.md).

**Why it is open.** No fix was tried. The recipient would have to close working links to make room, on a peer's word and with no way to tell a full proxy from a dead relay. A stolen office could then make it drop the few that
it has. The failure is reported, and the mail can be sent again.
