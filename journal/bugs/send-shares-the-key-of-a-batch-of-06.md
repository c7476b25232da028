# A single send is accepted under the key of a batch of 0.6

**Found by.** The developers (models), as what [one key, one request](../one-key-one-request.md) left.

**How it showed.** Version 0.6 accepts a batch. After the upgrade, other bytes under its key got 202, and not 409.

**Cause.** 0.6 filed a batch's first part under a numbered key. Batches, bulletins and `?key=` looked there, and a single send did not.

**Fix.** It uses the same look-up, `request_key`. If that meets damage, it goes on under its own key, which the commit judges. A single send that has the key already keeps it.

**Cost.** One more read for each keyed send. A batch of one part from 0.6 that is repeated as a single send gets 409, and nothing is sent twice.

**Test.** `upgrades/send_shares_the_key_of_a_batch_of_06.py`
