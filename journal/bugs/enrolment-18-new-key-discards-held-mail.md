# A new key for a sender destroyed its held mail, and nobody was told

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The recipient dropped the parcel without a word, and the old office read `held` for good.

**Cause.** A parcel that the sender's present key had not sealed was ignored, and the API put `held` before `sender_revoked`.

**Fix.** The recipient warns `held_mail_dropped` with the sender's name. The old office reads `waiting`, `sender_revoked`, and still has the mail,
which a successor that adopts its data sends again.

**Test.** The simulator's `held_mail::a_recipient_warns_of_held_mail_from_a_key_that_has_ended`, and
`tests/bugs/reissues/new_key_discards_held_mail.py` for the sender's state.

**Cost.** None.

**Tried and dropped.** Delivering it under the former key, marked, was rejected. A header can skip mail and claim to follow any incarnation, so a
thief with a mailbox's help could go on disturbing the successor's mail for ever.
