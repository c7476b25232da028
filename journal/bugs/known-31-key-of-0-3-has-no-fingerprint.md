# A key that 0.3 stored has no fingerprint of its payload

**Found by.** A review of the documents against the promises.

**How it could show.** The fingerprint stops one key from being used for two bodies, if members come to have different bodies under one id.
Nobody has made that happen to a key of 0.3.

**Why no fix is possible.** Which body such a key has been used for is recorded nowhere but in the row that names both. That row is
authenticated, and has the salts of both, so damage to one store cannot pair them wrongly. Members of 0.3 that already differed could, and a
fingerprint made at the upgrade would only vouch for each member's own pairing. Failing all keyed mail at the upgrade would fail sound mail.
It ends when that mail has settled. Nobody else has tried to refute this yet.

**The claim of no fix does not stand as written.** An independent reader (a model) saw this way, which nobody has tried. Never split again with a key
that has no fingerprint.
