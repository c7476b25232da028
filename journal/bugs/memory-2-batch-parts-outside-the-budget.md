# A batch's parts were held outside the memory budget

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** Forty unfinished batches of 10,000 short notes, 5 MB on the wire, took 890 MB.

**Cause.** Each part became a draft, with copies of the labels and key, while its client was still sending. Only the bodies were charged or
spooled.

**Fix.** A part's headers wait with the bodies, in memory or in the spool. Drafts are made once the upload is whole, under a budget of their
own that no slow client can hold.

**Test.** `tests/bugs/memory/batch_memory.py`.

**Cost.** A bad header in a part is refused at the end of the upload. Batches with over about 12,000 parts between them take turns at a
small office.
