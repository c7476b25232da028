# A reply for a person who may only read reaches a namesake

**Found by.** An independent tester (a model), on real processes. It is open.

**Promise.** A letter on a person's channel is private, and the answer to one from an office's own link goes to `office only`.

**How it shows.** Chen's link has `--can read`. Headquarters writes to `chen`, and his office's own link presses Reply. The answer quotes the letter and goes on `chen`, where another Chen at headquarters reads it.

**Cause.** `Token::is_personal` requires the right to send, so `is_personal_channel` takes his channel for a shared one. 0.6 leaks too: [that fix](reply-goes-to-a-namesake.md) missed this case.

**A fix to try.** Count a channel as personal also if the token of its name reads it and cannot send.

**Test.** `tests/bugs/page/reply_for_reader_reaches_namesake.py`, which is expected to fail.
