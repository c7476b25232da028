# A restart with one of five dead

## The problem

A member that starts cannot trust its disk, and polled every other voter. With five voters and one dead, each restart took one more out, and the second stopped an office of which four were running.

## What a start must learn

1. **Every confirmed entry.** A majority that has caught up, this member not counted, meets every majority in one that remembers. With five that is three of the other four, and with three it is both.
2. **Every vote that it gave and has forgotten.** The study's rule covers only the first. Say that this member voted for X, which then fell silent with two votes of five, and nobody else has heard of that term. The member
   restarts, helps the old leader commit an entry, and X then gets its third vote from one that lacks it. X is elected by a vote that no longer binds its giver.

| way | verdict |
| --- | --- |
| Make the dead voter a learner | No. If it was only cut off, two further losses leave two of four, where five voters would go on ([the same argument at three](bugs/known-41-restart-waits-for-a-dead-member.md)). |
| Carry each member's latest process in every vote and append, and discard those of earlier ones | It works, but openraft counts the votes, and cannot take one back. |
| Have the others commit one empty entry, the fence, and poll again | Kept, about 25 lines. |

The fence is newer than this process, and is committed without its earlier ones, since a leader that has answered a process hears none before it. Any candidacy that holds a forgotten vote began earlier, so its log lacks the fence.
Every majority has a member that has it and refuses. The second poll puts the fence under the floor. It costs one more tick and one round of the log, and only when a voter is absent.

We have no scenario that fails without the fence: it rests on the argument above. `with_one_of_five_dead_the_others_restart_in_turn_on_any_disk` and `five_restart_in_turn.py` show the gain.
