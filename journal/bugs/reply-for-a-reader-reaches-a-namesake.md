# A reply for a person who may only read reaches a namesake

**Found by.** An independent tester (a model), on real processes.

**Promise.** A letter on a person's channel is private, and the answer to one from an office's own link goes to `office only`.

**How it showed.** Chen's link has `--can read`. Headquarters writes to `chen`, and his office's own link presses Reply. The answer quotes the letter and goes on `chen`, where another Chen at headquarters reads it.

**Cause.** `Token::is_personal` required the right to send, so `is_personal_channel` took his channel for a shared one. 0.6 leaks too: [that fix](reply-goes-to-a-namesake.md) missed this case.

**Fix.** A channel is personal also if the token of its name reads it and cannot send.

**Test.** `tests/bugs/page/reply_for_reader_reaches_namesake.py`.

**Cost.** A program's token of that shape counts too, so staff's answers to its mail start on the author's channel or on `office only`.
