# Mail that was accepted with a wrong clock was in no audit

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office with its clock 2,000 days slow accepted mail before it reached a relay. Today's export lacked it.

**Cause.** With no network time, a message is dated by the machine's clock, and the export chose by that date.

**Fix.** An export also goes by [the latest time of keying](roster-6-waiting-mail-in-no-audit.md), which comes from running time and the relays'
clocks. It takes the span between the two dates, so a fast clock hides nothing either.

**Test.** `tests/bugs/store/wrong_clock_hides_from_audit.py`.

**Cost.** Such a message can be in several exports.

**Tried, and wrong guesses.** Correcting the date when the network's time is heard needs the running time of acceptance, which is not stored.

**What is left.** The recipient still reads the sender's wrong date in `sent_at`. Nothing is decided by it, and the documents call it the sender's word. It is inside the stored payload, which a key and a
signature may already cover, so correcting it later could fail sound mail as `corrupt`. An office that has been off with a wrong clock and no link has no better date to give.

**A later reader (a model), on the last argument.** Does not stand, in part. It stands that the true date may be unknown, and that the payload cannot
change later. But `admit` knows that it has no network time before it writes the payload, and still stores the machine's date like any other. Fix: in
that case add an envelope field that marks the date as unchecked, and show the mark in the API and the page. Readers already skip unknown fields.
Leaving `sent_at` null would also do, and the API allows it, but that loses right dates too. The cost is a few bytes and one label. Nothing is
rewritten, so no signature or key is affected.
