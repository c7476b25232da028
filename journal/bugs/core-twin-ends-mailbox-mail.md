# After a twin had served, new mail by mailbox failed as `superseded`

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A copy sent one message while its office was cut off. All that the office then sent by mailbox in that channel failed, until it
restarted.

**Cause.** A sealed message was refused for good once another queue had overtaken its own. Only the direct route allowed for a living incarnation that
returns.

**Fix.** An overtaken queue goes on if its incarnation has since held a higher epoch than that of the delivery that overtook it. Only one that
outlived a twin can. An office also heeds a greeting that names an unknown incarnation within a session, and so claims that epoch.

**Test.** `tests/bugs/mailboxes/twin_ends_mailbox_mail.py`.

**Cost.** None.
