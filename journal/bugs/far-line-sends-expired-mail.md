# With a round trip of over 2 s, expired mail was sent

**Found by.** An independent tester (a model).

**How it showed.** A laptop started on such a line, and sent a note two days after its deadline. The sweep showed that a recipient there also delivered expired held mail.

**Cause.** Slow pongs gave no reading, so the office never had network time. Nothing waited for it.

**Fix.** A pong counts if it comes within 20 s. [Until the time is known](../who-decides-the-time.md), an office with stamped mail sends none, and no office opens a parcel.

**Test.** `clocks/far_line_sends_expired_mail.py`, and the simulator's `clocks`.
