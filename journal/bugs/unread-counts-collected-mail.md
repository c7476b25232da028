# The page counts collected mail as unread

**Found by.** CI, which failed `300 messages come newest first…` once. It kept only the test's name, so that this was its cause is our inference.

**How it showed.** Two messages were collected, and 300 more came before the next list. The tab's title then read 302. The next answer or two put it right, and a busy office needed one answer more than the test allowed.
Pausing the office for 45 ms at a time, just as the last message came, failed the test in 3 runs of 3. Twelve plain runs passed.

**Cause.** The index looks for collected mail when it holds more than the inbox. It made that comparison after one batch of 256 arrivals, so the 44 that were not yet filed hid the two.
The next request then looked from the newest message down, and its 40 ms could end before it reached them.

**Wrong guesses.** A click that the guard against double clicks had swallowed, and a search field that a change of folder had emptied. Slowing the office for the whole test hid the bug, since the page then asked once more before the message came.

**Fix.** It compares after each batch, and looks from the last complete answer down. That costs a read of the totals and a count for each batch, which was not timed.
In an inbox of thousands, a busy office can still take several answers to find all that programs have collected. Its lists never show such mail.

**Test.** `collected mail is not counted as unread…` in `tests/browser/office.check.js`. The browser's test is unchanged, and passes 3 of 3 with the same pauses.

**What the fix bred.** Mail that only an incomplete answer has filed is looked for one answer later than before: `page/unread_after_a_half_indexed_burst.py`. That takes a burst of about 1,000 messages, so we kept the fix.
