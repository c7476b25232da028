# Two members refused a send, and the third replayed and accepted it

**Found by.** The developers (models), by reading, as the cost of [an earlier fix](disks-5-bad-page-stops-office.md). A script then showed it on real processes.

**How it showed.** Two of three members had the same bad page while the third was paused. They refused the send that reached it, and accepted the next. One of them was then lost and replaced. The third
accepted the refused send, and the damaged survivor copied it. The id that a client had been given now named the refused message, which failed as `corrupt`.

**Cause.** A read error became an outcome, and was confirmed by a majority, while a voter existed that would come to another. The tie then went to the intact database, which had the wrong history.

**Fix.** A member that has been unable to read for 20 s asks the group how to go on (`bad_page.rs`):

- If another voter has applied the batch, it leaves the batch out and copies that one. This no longer needs a majority of the others, only that no voter is silent, since the rule for ties does the rest. That was all that the undone fix lacked.
- It refuses only if it is the only voter, or every voter has a page whose bytes are bad. The bytes are bad if the whole file reads, and the page still fails. No replay can then read on.
- Otherwise it keeps trying, so an error that passes costs nothing.

**Test.** `tests/bugs/members/two_refuse_and_the_third_accepts.py` failed on the code before. `all_have_the_bad_page.py` and the two scripts of the earlier fix guard against stopping an office that could go on.

**Cost.** Two members with the same bad page wait for the third, or for its `replace`. If one entry meets a read error at every member, the office waits until one can read. Two more fields in a pulse.

**Weighed.** A refusal in the log comes after the entry, so a member that replays has accepted before it sees it. Confirming a damaged outcome only once every voter has matched it needs a mark that outlasts
restarts, and makes the one sound member copy a damaged one.

**Since.** [Damaged rows](lead-two-damaged-rows-and-an-old-disk.md) go the same way.
