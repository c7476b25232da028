# One idempotency key for two sites overwrote the first bulletin's record

**Found by.** An independent tester (a model), by reading. A test then showed it.

**How it showed.** The second site's request was accepted as a new bulletin, though the manual gives 409 for another recipient. By reading, a later
repeat to the first site then no longer knew who had been sent it, and could send it again to offices whose own keys had expired.

**Cause.** A request that shared no office with the key's record was taken for a use of the key after it had expired.

**Fix.** The keys themselves say whether a record is in force. If it is, such a request gets 409. Two first requests at the same moment can both
pass that check, and then make one bulletin that covers both sites.

**Test.** `crates/node/tests/api/bulletins.rs`, `one_key_makes_no_second_bulletin_for_another_site`.

**Cost.** A program that used one key for several sites needs one for each.

**Tried and set aside.** Adding the second site to the first bulletin would answer 202 and send nothing, if the first had been cancelled for going
to the wrong site.
