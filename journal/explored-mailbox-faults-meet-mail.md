# The explorer's faults of mailboxes now meet mail

`the_first_seeds_keep_every_promise_and_reach_the_rare_cases` stopped reaching "refused by a mailbox" when the protocol changed. No promise broke. A shrunk quota or a cheating mailbox met mail only if a later fault happened to change the shift.
Both faults now bring a change of shift themselves. With only the first changed, "parcel altered by its mailbox" went missing in the same way. The seeds and the list of cases are as they were.
