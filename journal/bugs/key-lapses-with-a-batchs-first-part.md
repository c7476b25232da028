# `?key=` loses a batch a day after its first message has settled

Found while fixing [the other bugs of keys](../one-key-one-request.md).

**How it shows.** A batch's first message is collected, and its second is not. A day later `GET /v1/messages?key=` lists nothing, and a single send may take the key. A repeat of the batch still gets the same ids, and sends nothing.

**Cause.** Only the first part is filed under the key itself. The others can be found only by trying up to 10,000 numbers.

**Fix.** All parts of a batch now have one fingerprint, so the store knows them with no new field. The first part's key, and its row of the history, stay while any later part's key counts.

**Cost.** That key's hash is erased up to a day later than the last part's. A batch of 0.6 lapses as before.

**Test.** `sending/key_lapses_with_a_batchs_first_part.py`
