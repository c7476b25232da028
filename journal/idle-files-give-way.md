# An idle file gives its room away, and still arrives

**The problem.** The pieces of a silent or stolen sender kept their disk for 30 days, or for ten years by that sender's word, and another file that did not fit beside them waited. [The design of files](files.md) had
rejected eviction, since it failed mail before its deadline whenever a sender slept overnight.

| option | verdict |
| --- | --- |
| Drop the file after a few days | It fails mail before its deadline. |
| Move the cursor back | A rollback within one incarnation. The sender's offers no longer owe those pieces, so the recipient would skip them. |
| Skip them, and let the sender take the skip back | A piece whose ack the sender had missed reads as skipped, and fails the file. |
| **Erase them, and later call them damaged** | Chosen. A sender already sends damaged mail again on both routes, so neither it nor the wire changes. |

A sender repeats damaged mail even to a full recipient. So erased pieces are called damaged only while the whole file would fit, and merely uncollected before.

Two rules keep this from harming a sender that is only asleep. Nothing is erased unless the waiting file would then fit. And each erasure makes that file's patience four times as long, so one whose sender
is online once a day loses its pieces three times at most. Without that, a thief who announced a file of the right size could undo each day's progress.

**A trickle, and members (K57).** A piece used to begin the patience anew. Now it makes up for a sixteenth of an hour, so a file that gets under 16 MiB an hour falls behind as a silent one does. An honest sender that slow
can lose its pieces too, with the same growth of patience. A member at which a file waits says so through the log once a minute, and the others erase their idle files if that is enough.

**Tests.** `a_silent_senders_file_gives_way_to_one_that_then_fits_and_still_arrives` and `a_file_that_gave_way_comes_again_by_mailbox_or_can_be_cancelled`.
Both are simulated. On real processes an independent tester (a model) moved only the recipient's clock, and no file gave way in 25 s. That shows nothing either way, since idleness goes by the relays' time.

## Mail behind a held file (K44)

A mailbox kept one line for each sender and priority, so a file that does not fit held up that sender's other channels (`a_held_file_without_room_stops_no_other_channel`).

| option | verdict |
| --- | --- |
| Refuse the file, or take its pieces as erased | Up to 2 GiB crosses both thin links in vain, also when nothing lies behind it, and it then needs its sender again. |
| A line for each channel | The mailbox learns the channels. |
| A second line for files | A file could overtake earlier mail of its channel, and be refused for that. |
| The same, which the mailbox serves only while the first is empty | It should work. The sender must put a channel's later mail there too, until all of that is delivered, which takes a stored mark. A second file still waits behind the first. |

The last was built, with seven *side lines* for each sender, so that each channel with a file has its own. The mark is in the sender's contact row. The mailbox learns which parcels share a channel with a file.
An eighth such channel, or a seventeenth at one recipient and priority, uses the main line as before. So does a single message of up to 8 MiB that has no room.
