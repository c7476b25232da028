# A copy accepted mail just before it stood down

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A program sent to a copy as soon as its API was up, and got 202. The copy then stood down, and the mail never left.

**Cause.** Sends were refused only once the twin had proved itself, which takes a few round trips.

**Fix.** A send waits until the office serves or stands down, as it already waited for a new store's epoch. Members do not wait.

**Test.** `tests/bugs/rollbacks/twin_accepts_while_standing_down.py`.

**Cost.** A send in the first moments of a start waits for the links: usually under a second, at most 20 s, and 5 s if no relay answers.

**Refused dials.** At first a send did not wait once every dial had been refused. A tester (a model) saw by reading that a copy whose line comes up a moment late then accepted at once. It now waits the same 5 s.
The hostile `a_start_whose_dials_are_refused_still_gives_a_twin_time_to_show` was seen to fail before.

**What is left.** An office must accept mail while it is offline, so a copy that reaches no relay does too. That mail leaves when the copy serves.
