# After a pause or a cut, held mail is judged by an old roster

**Found by** an independent tester (a model).

**Promises.** Held mail arrives in its recipient's next shift. If a sender's key is revoked or replaced, the recipient drops its held mail (`docs/mailboxes.md`). Mail that may be a thief's has `sender_revoked` (`docs/api.md`).

**How it shows.** The recipient keeps running through its absence. On its return, the mailbox's parcels race the roster's updates.

| the recipient | meanwhile | then | runs |
| --- | --- | --- | --- |
| Is paused for some seconds | A new office is enrolled, and has a note held. | It drops the note with no warning, and the mailbox erases it. | 10 of 10 |
| Loses its satellite line | 3,000 offices are imported, and a sender is revoked. | A waiting reader gets that sender's held note with `sender_revoked: false`. | 9 of 10 |
| The same | The same import, and a sender's successor has a note held. | It drops the note, and warns `held_mail_dropped`. | 1 of 1; no script |

From the code, the sender of dropped mail still reads `held`. Its inquiry brings the mail two shifts of each office later, if the deadline allows.
A revocation won the race in all ten runs with a pause and at most 200 imported offices.

**Cause.** `may_open_parcels` (`crates/protocol/src/office/mailbox.rs`) asks for `lineage.is_current`. That needs a confirmed roster at a start, and then stays true through any absence. `Mailroom::dispose` refuses a parcel from an unknown office, and `open_parcel` goes by the key that it last knew. A mailbox also passes on the parcels of a sender that it knows to be revoked.

**Fix.** Parcels are opened only while the rules are confirmed. One from an unknown office stays at the mailbox until more relays than there are jammers have shown this office's own lists, in answer to pings that left after it came.
That costs a round of pings for each such parcel, during which that mailbox's other parcels may wait.

**A short absence.** One too short for the confirmation to lapse still let a parcel race a revocation. So all held mail now waits for such answers, which costs a round trip for each train.
Among members, it is the one that talks to the mailbox that asks. The test is the simulator's `held_mail_does_not_outrun_the_news_that_its_sender_is_revoked`.

**Test.** `mailboxes/paused_recipient_drops_a_new_offices_mail.py` and `mailboxes/thiefs_held_mail_passes_unmarked_after_a_cut.py`.
