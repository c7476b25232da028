# Growing an office stored a waiting bulletin once for each recipient

**Found by.** An independent tester (a model).

**How it showed.** One bulletin of 5 MiB for 20 offices took over 60 MiB at three members.

**Cause.** Members adopt old content a page at a time, and messages shared a body only within a page. A page ends at 4 MiB, so each had one
message. A smaller bulletin was stored once for each 512 recipients.

**Fix.** A page goes on to the last message that shares a body with it, and reads only the envelopes of those.

**Test.** `tests/bugs/members/adoption_multiplies_bulletin.py`.

**Cost.** Those messages' keys wait for the next pass.
