# One bad block of `bodies` destroyed a message

**Found by.** The developers (models), in 0.4. An independent tester (a model) wrote the script.

**How it showed.** At an office of one machine, a message that had not left failed as `corrupt`. Among members it did if the other holder's disk was lost
before the scrub came to the bad copy, though `failures_to_spare` was 1.

**Cause.** Only the database had parity.

**Fix.** [A block of parity after each ciphertext](../body-parity.md).

**Test.** `damage/k2_unread_damage_is_counted.py`, `damage/no_bad_block_costs_mail.py` and `no_one_bad_block_costs_a_body_an_envelope_a_key_or_a_document`.

**What we got wrong.** We had argued that no fix is possible, since a disk does not say when a block goes bad, and an independent reader (a model) could not refute that.
It is true of the figure. But we had weighed only a faster scrub and a third copy, and not making one copy bear the fault.
