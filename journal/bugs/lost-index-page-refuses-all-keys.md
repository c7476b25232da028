# Keys that were lost with a page of their index refused every new key

**Found by.** The developers (models), when they built [the parity](../parity.md).

**How it showed.** A page of `keys` and one of its index were lost beyond the parity. Every send under a new key got 500 for a day.

**Cause.** A lost key with no known prefix stood for any key.

**Fix.** A repair reads the old index from both ends. Lost keys that it meets get their prefixes back, and the others stand only for the range between.
The index begins with the keys that earlier repairs lost. So if its first page is gone, a store that has lost keys before still refuses all.

**Test.** `keys_that_are_lost_with_one_page_of_their_index_refuse_only_that_pages_range`.
