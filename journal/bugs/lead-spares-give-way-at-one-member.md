# One member's `spares_give_way` erased the whole office's spares

**Found by.** An independent tester (a model), by reading.

**How it showed.** One of three members had the setting. It accepted mail that the others refused, and erased the spares of mail that they had accepted.

**Cause.** Members [agreed on their limits](known-22-members-limits-differ.md), and not on this setting, which came later.

**Fix.** It travels with the limits, and holds only if every member has it.

**Test.** `tests/bugs/room/spares_give_way_at_one_member.py` failed on the code before.

**Cost.** It must be set at every member.

**The lead's other half did not hold.** A member keeps the limits of one that has left the view, until that one is removed. Only a member that starts while another is down has not heard that one's.
