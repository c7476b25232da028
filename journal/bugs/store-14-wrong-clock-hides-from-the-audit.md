# Mail that was accepted with a wrong clock was in no audit

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office with its clock 2,000 days slow accepted mail before it reached a relay. Today's export lacked it.

**Cause.** With no network time, a message is dated by the machine's clock, and the export chose by that date.

**Fix.** An export also goes by [the latest time of keying](roster-6-waiting-mail-in-no-audit.md), which comes from running time and the relays'
clocks. It takes the span between the two dates, so a fast clock hides nothing either.

**Test.** `tests/bugs/store/wrong_clock_hides_from_audit.py`.

**Cost.** Such a message can be in several exports.

**Tried, and wrong guesses.** Correcting the date when the network's time is heard needs the running time of acceptance, which is not stored.

## The date that the recipient reads

**How it showed.** That mail's `sent_at` was wrong by the same 2,000 days.

**Fix.** The sender knows a time that has surely passed: the network's last, plus the time that it has run since. It dates no mail earlier. The recipient shows no date later than the arrival.

**Test.** `tests/bugs/store/wrong_clock_misdates_mail.py`, which failed before.

**Weighed.** An independent reader (a model) proposed to mark such a date as unchecked, or to leave it null. A mark is a new field that no program reads, and a null would break programs that follow 0.4's
documents whenever their sender is offline, though its clock is nearly always right. The date cannot be corrected later, since a key and a signature may already cover the payload.

**Still open.** With a wrong clock and no link, the date can be early by as long as the office was off, or late by as long as the mail waited: `tests/bugs/store/slow_clock_after_days_off.py` is expected to fail.
Nothing is decided by it. An office with `spares_give_way` goes by its clock alone, since it shares its command with 0.4, whose last entries members must replay unchanged.
