# A stolen identity can forge mail to the office that it was stolen from

**Found by.** Known by design, and in the threat model.

**How it showed.** Only in a test of the protocol. Until the key is revoked, its thief can make tags in any sender's name for that office. Pieces that
0.3 sent are also joined with no digest.

**Cause.** Both ends derive a pair's tag keys from their two keys in the roster, so either end's key gives both directions.

**Fix.** None, and it stays open. A fix exists: each sender would sign its messages, or a key that is agreed afresh for each conversation.
That is a new handshake, for mailboxes too, and was not tried. For 0.3's pieces there is none, since the sender made no digest. Each piece
is checked as a message, and refusing them would lose stored mail.

**Test.** `an_offices_own_key_forges_no_mail_to_it`, among the protocol's hostile tests, is expected to fail. It needs one jammer, since an honest relay names the true sender.
