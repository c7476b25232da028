# A relay handed a revoked office the frames that it had held back

**Found by.** The hostile script for relays, in one of 6,000 seeds.

**How it showed.** A busy office had asked for its writes to be spaced. The relay learnt of its revocation, and then passed on what had gathered since the last write.

**Cause.** Closing a link releases those frames, and a refusal closes it.

**Fix.** A refusal drops them first.

**Test.** `a_revoked_office_gets_nothing_that_was_held_back_for_it`.

**Cost.** None.
