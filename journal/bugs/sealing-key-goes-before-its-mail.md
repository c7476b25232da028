# A sealing key is erased while its mail is still held

Found by an independent tester (a model) in 0.7.0. 3f4b90cd and 8a6ee063 made it together. In 0.6.0 the mailbox itself erased such mail.

**Promise.** "The mailbox keeps a message until its deadline", and "mail arrives in the recipient's next shift" (docs/mailboxes.md).

**How it shows.** Mail with a deadline of 90 days is held. Its recipient renews its key while the mailbox is down, and is then away for 32 days. It fetches the parcel and drops it with no warning. The sender still reads `held`.

**Cause.** A retired key went after 30 days, or once there were 64, though a mailbox keeps mail for up to a year.

**Fix.** Unless the mailbox says that it is empty, a key stays for 367 days, and there is room for so many.

**Cost.** A mailbox that never says so keeps fetched mail open to a seizure for a year, and not a month.

**Tests.** `mailboxes/sealing_key_goes_before_its_mail.py`, and the simulator's `a_key_stays_for_as_long_as_its_mail_may_be_held`.
