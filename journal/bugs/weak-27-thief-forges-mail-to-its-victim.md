# A stolen identity can forge mail to the office that it was stolen from

**Found by.** Known by design, and in the threat model.

**How it showed.** Only in a test of the protocol. Until the key is revoked, its thief can make tags in any sender's name for that office. Pieces that
0.3 sent are also joined with no digest.

**Cause.** Both ends derive a pair's tag keys from their two keys in the roster, so either end's key gives both directions.

**Fix.** The sender signs each message with its key in the roster: the id, the envelope and the body. The signature lies inside the payload, since
it would confirm a guess of the content, and is stored with the key, since shares must never change. Each sealed copy is signed too. The recipient
drops what does not verify.

Mail that was keyed before the upgrade, or before its sender got a new key, cannot gain a signature. Its manifest has a waiver instead: the
sender's signature on those ids. A thief can replace only those messages, and only while they are under way.

**Test.** Among the protocol's hostile tests, `an_offices_own_key_forges_no_mail_to_it`, `unsigned_mail_needs_its_senders_waiver...` and
`an_offices_own_key_signs_no_parcel_to_it`. The waiver's use is in the simulator's
`mail_that_was_keyed_before_its_sender_got_a_new_key_arrives`, and in `crates/node/tests/upgrade.rs`.

**Cost.** For each message, 66 bytes of payload, 72 of stored key, one signature and one more hash of the body at each end. It was not timed.
A
recipient with an altered program can prove who wrote to it.

**Tried and set aside.** All on paper. A key that is agreed afresh for each conversation costs a round trip at first contact, and ends the share log.
A signature on each share costs 64 bytes and a check for each frame. A hash in the signed offer would rest secrecy on a cipher. Accepting the sender's
former keys would need no waiver, but former keys are the stolen ones.

**What is left.** [Receipts and offers](weak-27-thief-forges-receipts.md) were signed later, and [unsigned parcels](weak-27-thief-and-mailbox-forge-mail.md) have their own page. For 0.3's pieces there is no fix, since the sender made no digest. Each piece is
checked as a message, and refusing them would lose stored mail.
