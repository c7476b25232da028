# Mail that was accepted with a wrong clock was in no audit

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office with its clock 2,000 days slow accepted mail before it reached a relay. Today's export lacked it.

**Cause.** With no network time, a message is dated by the machine's clock, and the export chose by that date.

**Fix.** An export also goes by [the latest time of keying](roster-6-waiting-mail-in-no-audit.md), which comes from running time and the relays'
clocks. It takes the span between the two dates, so a fast clock hides nothing either.

**Test.** `tests/bugs/audits/wrong_clock_hides_from_audit.py`.

**Cost.** Such a message can be in several exports.

**Tried, and wrong guesses.** Correcting the date when the network's time is heard needs the running time of acceptance, which is not stored.

## The date that the recipient reads

**How it showed.** That mail's `sent_at` was wrong by the same 2,000 days.

**Fix.** The sender knows a time that has surely passed: the network's last, plus the time that it has run since. It dates no mail earlier. The recipient shows no date later than the arrival.

**Test.** `tests/bugs/clocks/wrong_clock_misdates_mail.py`, which failed before.

**Weighed.** An independent reader (a model) proposed to mark such a date as unchecked, or to leave it null. A mark is a new field that no program reads, and a null would break programs that follow 0.4's
documents whenever their sender is offline, though its clock is nearly always right. The date cannot be corrected later, since a key and a signature may already cover the payload.

## A clock that stood still while the office was off

**How it showed.** The date was early by those three days: `tests/bugs/clocks/slow_clock_after_days_off.py`.

**Fix.** Such mail carries its running time. The offer or parcel carries network time less running time, as that start first heard it, and the recipient adds the two. If the sender's own clock was over a minute
from that, or the start never heard the time, the entry has `sent_at_is_estimate`. A machine that was paused with its clocks after the acceptance looks the same as a slow clock, so that doubt is real.

**Weighed.** Finishing the envelope at keying, as [proposed](../fault-model.md). A key covers those bytes, so a date that changed between a load and its keying would fail the message.

**Cost.** 10 bytes in such an envelope, and 6 in its queue's offers. In milliseconds the offset took a quiet conversation past its 6,000 bytes, so it is in seconds.

**What is left.** A machine that is paused with all its clocks, and accepts mail before it has heard the time again, dates that mail early, with no sign.
