# Since our fix for uneven fleets, two large operators need both their majorities

**Found by.** An independent tester (a model) who tried to break our fixes, on real processes.

**How it showed.** Two operators had 20 relays each, under a small policy. With 11 of one's gone, mail waited though a safe plan was left.

**Cause.** [That fix](reissue-1-one-more-relay-makes-a-second-quorum.md) gives them few votes, which all change hands around the middle. Before, each
relay had one.

**Fix.** None. We keep that fix, since the older bug leaked mail and this one delays it.

**Test.** `tests/bugs/rotations/half_of_one_of_two_stops_all.py`, expected to fail.

**Tried, and wrong guesses.** We had held that more votes gain nothing between the third largest size and the second. That is so for a whole outage,
and not for half of one. A steeper ramp toward the old number brings back the jump, and reaches 20 votes only if it is as steep as the jump was. Under
the default policy it takes two operators of about 70 relays or more, since a smaller one's half leaves no safe plan.
