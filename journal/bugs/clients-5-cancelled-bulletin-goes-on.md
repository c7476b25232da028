# A cancelled bulletin reached new offices

**Found by.** An independent tester (a model), on 0.4.0.

**How it showed.** A keyed bulletin left one office out, was delivered to the rest, and was cancelled. Its repeat reached that office.

**Cause.** The cancel was recorded only in the messages that it stopped, and there were none.

**Fix.** A cancel first writes a record of its own, which lasts as long as the bulletin's. A repeat reads it before accepting, and again
afterwards, to stop what it added beside a cancel.

**Test.** `tests/bugs/sending/cancelled_bulletin_goes_on.py`.

**Cost.** One more commit for a cancel.
