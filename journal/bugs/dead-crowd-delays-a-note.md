# A crowd that dies in line holds up a note for some seconds

**Found by.** An independent tester (a model) who tried to break [the window of work](../window-of-work.md), on real processes. It is open, and has no test, since only its length is wrong.

**How it showed.** Senders with megabytes queued for one office were all killed or paused at once. Another office then sent a note of 3 KB. Each figure is one run, on a very busy machine.

| the note's wait, s | before the window | with it |
| --- | --- | --- |
| 24 senders paused, `memory_mb = 16` | 1.1 | 8.5 |
| the same, killed | 1.0 | 8.2 |
| 80 senders killed, default settings | 5.6 | 11.3 |

In the first two, an urgent note took under 0.4 s, and so did the next ordinary one. No credit stayed lost, and all mail arrived. Three members in the hub's place did not show it.

**Likely cause.** This is from reading the code. A crowded office closes first windows, so the note needs a grant. The dead keep their places in line, and each holds part of the window until its grant is overdue.

**Options.** Count nothing for the grant of a sender that has been silent for long, though one in line may be silent for a minute. Or leave each sender a first window of one note, which brings back part of the overload.
