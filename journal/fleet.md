# Seeing the fleet

## The problem

Headquarters could not tell which of 3,000 offices were off, full, behind or out of date. The view must not cost a field
office more than a small part of its idle budget of 1 kbit/s.

## Options

Figures are arithmetic from the sizes of frames, for one report every 15 minutes.

| option | cost | why not, or why |
| --- | --- | --- |
| Ordinary messages in a reserved channel | 18 KB a report: 160 bit/s at an office, 480 kbit/s at the observer | An office with no safe plan or a full disk could not say so, and those are the two things to learn. Every list, quota and ledger would have to hide them. |
| The observer polls | Probes for every office that is off | A field office pays nothing extra, but the observer learns of a change no sooner, and needs a session with each. |
| A field in the office's profile in the roster | Every report reaches all 3,600 nodes | Quadratic. |
| **A body of its own, sent once** | Two frames of 160 B (measured): 3 bit/s at an office, 9 kbit/s at the observer | Chosen. It needs no session, store or plan. |

## What that gives up

A report is secret by a cipher, as control frames are, and not by sharing. It holds counts and no names.

Nothing acknowledges it. Six jammers among 240 links take both of its lanes about once in 2,000 reports, and `silent` needs
three in a row. The first reports after a start or a change come 4, 16, 64 and 256 seconds apart, since after a power cut
the observer may be starting too.

A relay can replay a report, so each has the time of its sending, by the relays' median, and only a later one counts. With
too few relays for a median the office's own clock serves. One that is over an hour ahead is then ignored, rather than
hide every later report.

The table was first kept in memory alone. But the office that matters most is the one that has stopped reporting, and a
restart would have turned "three days ago" into "never". It is saved in the encrypted store each minute, and before it is
shown.

With 3,040 offices in the roster, 40 of them running, `splitmesh fleet` took 0.03 s in a debug build. A table with reports
from all 3,000 has not been timed.
