# A damaged key or ledger failed mail whose body was sound

**Found by.** An independent tester (a model).

**How it showed.** One page of a sender's `ledgers` went bad. Three of three messages read `failed`, `corrupt`.

**Cause.** A load took damage to the body, the key and the ledger for one thing.

**Fix.** [One rule](../only-a-bad-body-fails.md): the message loads without its sharing, and is rescued. That needs no parity, so it also covers keys, which have none.

**Test.** `damage/bad_ledger_page_fails_mail.py`, the store's `a_sound_body_loads_without_its_damaged_key_or_ledger_and_takes_a_rescue`, and the simulator's `mail_whose_key_or_ledger_is_lost_is_rescued`.
