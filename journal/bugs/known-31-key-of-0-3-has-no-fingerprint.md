# A key that 0.3 stored has no fingerprint of its payload

**Found by.** A review of the documents against the promises.

**How it could show.** The fingerprint stops one key from being used for two bodies, if members come to have different bodies under one id.
Nobody has made that happen to a key of 0.3.

**Why no fix is possible.** Which body such a key has been used for is recorded nowhere but in the row that names both. That row is
authenticated, and has the salts of both, so damage to one store cannot pair them wrongly. Members of 0.3 that already differed could, and a
fingerprint made at the upgrade would only vouch for each member's own pairing. Failing all keyed mail at the upgrade would fail sound mail.
It ends when that mail has settled.

**A reader's way, and why it was not taken.** An independent reader (a model) saw that such a key need never be split with again. A message has one
ledger and one key, so every message that 0.3 had keyed and not seen collected would then fail at the upgrade, or be past sending again. That is certain harm to sound mail,
against the promise that queued mail goes on, to guard against a state that nobody has produced. The test that is expected to fail is
`a_key_that_version_0_3_stored_serves_only_its_own_message`.

**A further reader (a model), on that argument.** Does not stand. A fingerprint made at the upgrade guards against every wrong pairing that arises
afterwards, and that is the case that the test shows. Members that already differed can be caught too, since they can compare. Fix: before this
version first splits under such a key, compute its fingerprint from the stored body, and store it. Among members, each computes its own from the copy
that 0.3 left it, and the log takes only one that a majority has matched. A member that differs fetches the body afresh. With no majority, only that
message is given up, as `corrupt`. The cost is one read of each such message, and 16 bytes. Sound mail keeps its key, shares and ledger, so queued
mail goes on. R17 allows a keyed fingerprint in the log. What 0.3 has already sent is past any fix.

**That way was traced through the code, and not built.** At a plain office the fingerprint would be made from the pairing that the authenticated row already fixes, so the test would pass and nothing would be safer.
Members do not keep their own copies for long: one of them writes each body and key of 0.3 afresh, and the log gives that copy to all, which is the agreement that the reader asks for.
What remains is members of 0.3 that already had different bodies under one id, and two of them splitting before that adoption. Closing it needs a permit that waits for a vote of the members, or the upgrade
rewriting every stored key, which today touches no body and is undone by a crash as a whole. Neither is small, and no test has made members of 0.3 differ so.
