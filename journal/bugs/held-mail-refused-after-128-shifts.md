# Held mail was refused on a channel that had been idle for 128 shifts

**Found by.** An independent tester (a model).

**How it showed.** Two testers found it. A weekly office got 0 of 2 held notes in two weeks, and a rare urgent note missed its shift.

**Cause.** A header proved its order by naming the last 128 starts that had mail for anybody. The channel's last delivery was older.

**Fix.** A header whose list is cut says below which start's number it is, and the recipient compares that with the origin of its last delivery. [Full tables](../full-tables.md#order-by-number) says when it does not, and what is left.

**Tests.** `mailboxes/held_mail_is_refused_after_128_shifts.py`, `mailboxes/rare_channel_misses_its_shift.py`, and the sweep `sim/full_tables.rs`. A test in `sim/limits.rs` had demanded the refusal, and now demands the delivery.
