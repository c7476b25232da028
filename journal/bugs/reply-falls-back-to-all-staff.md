# A reply from a channel that its link may only read goes to all staff

**Found by.** An independent tester (a model), in Chromium.

**Promise.** No person sees another's letter: a reply is as private as the letter that it quotes.

**How it showed.** A link reads `health`, and writes only on the common channel. Its Reply to a letter on `health` quotes that letter, and goes on the common channel with no warning.

**Cause.** For a shared channel, `usableChannel` in `compose.js` fell back to any that the link may write on. 0.6 does the same. [The fix for private letters](../private-replies.md) ended that only for personal channels.

**Fix.** A reply or a forward keeps the letter's channel, so Send is refused until its writer chooses another. Only mail on the common channel still falls back.

**Test.** `tests/bugs/page/reply_falls_back_to_all_staff.py`.
