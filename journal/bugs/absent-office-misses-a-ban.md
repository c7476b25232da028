# An office that was off refuses a published ban

Found by an independent tester (a model). It came with [the fix for retired keys](retired-key-lifts-its-ban.md), and no release has it.

**Promise.** Offices stop using a banned relay, and `--remove` ends a ban (docs/jammers.md).

**How it shows.** One ban is lifted while an office is off. Another is published while a rotation's draft is with the root. Until `take-over`, the office keeps the first ban and uses the second relay.

**Cause.** It left out every list of the retired key that lacked a ban of its own, however old that was.

**Fix.** The pin says which list the root saw. A node whose own is no later goes by the pin's bans.

**Cost.** A pin's page has one more field.

**What is left.** If the first ban too was made after the draft, the office still refuses the list. A thief of the retired key could have signed it to free that relay.

**Test.** `jammers/absent_office_misses_a_ban.py`. What is left has `jammers/absent_office_keeps_a_lifted_ban.py`, which is expected to fail. No fix of it was attempted.
