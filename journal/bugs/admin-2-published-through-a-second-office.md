# A repeat through another office said "Published" falsely

**Found by.** An independent tester (a model) who tried to break the roster's fixes, on real processes.

**How it showed.** On the small side of a cut, the first office rightly said "Not published yet". The same command through a second said "Published",
with 6 of 24 relays.

**Cause.** The flag was cleared only by an update that was handed over. The second office had it by a link, so the command posted nothing, and read
the flag of that office's start.

**Fix.** A command with nothing to post hands over the charter, and that makes the office count afresh and ask a quorum.

**Test.** `tests/bugs/quorums/published_through_second_office.py`.

**Cost.** Such a repeat can take 4 s longer.

**Tried, and wrong guesses.** Clearing the flag on every change is simpler, but 3,000 offices would then ask a quorum after each replaced relay.
