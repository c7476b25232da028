# An office on 0.4 was reported as `undecodable`

**Found by.** An independent tester (a model), in two upgrades. A test of the protocol confirmed it.

**How it showed.** An upgraded office warned that a message did not decode, which the guide puts down to a faulty sender or a stolen key.

**Cause.** A sender's first shares leave beside its opening frame. Those of 0.4 have good tags and no signature.

**Fix.** A missing signature is warned of only if the incarnation that keyed the message has a standing offer, and so speaks this protocol. The shares are dropped either way, and `old_office` still names the sender.

**Test.** The hostile `unsigned_shares_of_an_older_office_do_not_get_it_called_faulty`, which was seen to fail before.

**Cost.** A forgery in the name of an ended incarnation is dropped with no warning.
