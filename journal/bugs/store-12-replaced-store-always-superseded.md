# After a disk was replaced, all new mail by mailbox failed as `superseded`

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An office on a slow link sent mail while it was still catching up on the roster, and later lost its disk. Its new mail failed shift
after shift.

**Cause.** Mail could leave once the rules were confirmed, but the office knew its epoch only once the whole roster was. The offer named no epoch, so
the recipient stored the highest possible, and no later store could prove itself later.

**Fix.** No mail leaves before the office knows its epoch, as was already so on the route through a mailbox.

**Test.** `tests/bugs/rollbacks/replaced_store_always_superseded.py`, and the simulator's
`epochs::a_new_store_can_follow_mail_that_the_last_sent_while_its_roster_was_behind`.

**Cost.** After a start, the first mail waits for the office to catch up on the whole roster. A cursor that 0.4 stored in this way stays so until the
sender next delivers directly in that channel.
