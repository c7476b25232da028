# Twenty million an hour on 0.8

[0.6 stalled for 21 and 127 s](zone-outage-at-scale.md) at this load. Since then came [the budget for trouble](budget-for-trouble.md), [relays' dials](relays-dials.md), [lookouts](lookouts.md), [the one log](one-log.md) and [members' readers](members-read.md).
None has run on more than one machine, and [one machine is full at two to three times the mission](where-the-time-goes.md#at-two-to-four-times-the-load).

## The question for more machines

Does `measure.py zone-outage` now hold for its ten minutes, with default settings and every folder on disk: nothing unread, no breach, no stall over 10 s, and p99 within 1.5 times the floor in every minute?
If not, whose mail is late in each minute, and what was its machine doing?

The smallest cluster that answers it is 0.6's: 48 machines of 3 cores for relays, 56 of 4 for offices and six of 8 for members. The target allows no more, and 0.6 filled a third of them in its jam.
