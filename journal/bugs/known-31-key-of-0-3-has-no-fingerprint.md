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
