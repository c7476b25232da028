# A stolen identity could forge receipts and offers to the office that it was stolen from

**Found by.** Known by design. It was what [signing mail](weak-27-thief-forges-mail-to-its-victim.md) left open.

**How it showed.** Only in a test of the protocol. With a jammer, the thief of an office's key made that office's mail read `delivered` though nobody had it. A forged offer made it skip another
office's mail.

**Cause.** Control frames and sealed receipts had only tags, which either key of a pair can make.

**Fix.** The speaker signs every control frame, with both offices' ids, and every sealed receipt. A frame whose signature is wrong counts as one with a bad tag, so the lane is blamed and not the office that it
names. Repeats are passed over before the check, so replays cost none. Unsigned receipts of 0.4 fall under the rule for its unsigned mail.

**Test.** The hostile `an_offices_own_key_forges_no_receipt_to_it`, which was marked as failing, and `an_offices_own_key_signs_no_sealed_receipt_to_it` and `an_offices_own_key_forges_no_offer_to_it`.
Each was seen to fail without its check.

**Cost.** 64 bytes in each control frame and receipt, one signature for its speaker and one check for its hearer. Both are on the thread of the state machine. It was not timed.

**Set aside.** Signing only the frames with an offer or an ack. A bare frame can still name a new incarnation, which marks mail, or a high count, which shuts the true frames out.

**What is left.** The thief is that office to everyone else. It can send a recipient other mail under the office's own ids, and the recipient's true receipt is then for the thief's. Nothing tells two holders of one key apart,
so only the revocation ends that.

**A later reader (a model), on the last argument.** Does not stand, in part. Nothing stops the thief from writing as the office. But the false
`delivered` needs no telling of two holders apart, only of two messages. `QueueAck` names positions and no content. Fix: the recipient keeps a running
hash of what it delivered in each queue, and signs it in its receipts. The thief cannot forge that signature. A sender whose own hash differs keeps
its copies, reports that mail as in doubt, and warns of a stolen key. Salt the hash from the payload, so it confirms no guess. The cost is about 32
bytes for each cursor and acknowledged queue. Forged mail still arrives.

**A simpler one was built:** [passwords](../passwords.md). The hostile `a_senders_stolen_key_makes_none_of_its_mail_read_delivered` shows it.
