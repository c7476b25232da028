# Fewer hops to `accepted`

**Decision.** Voters announce their digests, and a follower sees a commit for itself. This replaces what [matching.md](matching.md) says of a round trip for each match.

## The problem

On separate machines `accepted` took 20 ms at the median, as it had with twice the flushes. A flush there takes under 1 ms, and a hop 1 to 1.5 ms when idle. So we counted hops.

| a send at a follower | hops before | now | flushes |
| --- | --- | --- | --- |
| the body to its other holder, and the receipt | 2 | 2 | 1 |
| the entry to the leader | 1 | 1 | |
| the entry to the followers | 1 | 1 | 1 |
| their acknowledgement, and word of the commit | 2 | 0 | |
| a majority's digests | 2 | 1 | |

## What each change gains

In the simulator, with 10 ms a hop and 3 ms a sync, from a proposal to its confirmation, in ms:

| | at the leader | at a follower |
| --- | --- | --- |
| before | 43 | 63 |
| voters announce their digests (`3e222c8`) | 43 | 43 |
| followers commit early, and still ask for digests | 43 | 43 |
| **both** (`3e25c6f`) | 23 | 33 |

**Announcing** also halves the messages of a match. It only finds agreement: after 25 ms without progress a member asks as before, and disputes are settled that way.

**Committing early** rests on the leader and one follower being a majority of three. The leader says what it has synced, and a follower that has synced the same entry in the same term applies it. It does nothing for five voters, or while the members change.
It opened two holes, which we found on paper:

- Two followers can confirm a write before the leader knows that it is committed. A read at the leader then missed it. Reads now wait for all that the leader has synced, and a scenario fails without that.
- The leader can restart on an old disk and poll a follower while its earlier entry is still on the way. So a follower ignores the word of a process that has been superseded.

## On separate machines

**The median did not move.** One run at the mission's load gave 20.7 ms and a p99 of 49, against 20.1 to 20.6 and 57 to 58 on other machines before. One of its three members was twice as busy as the others. At 200 a second, later in that run and in another, the median was 14 to 18 ms.
So hops are not shown to be where the time goes there, and a send has still not been traced on those machines. On one quiet machine the median is 5 to 7 ms at 300 a second.

## Seeds

Of 85,000 seeds of the group's simulator on this code, one failed. In 2068711, two members had been cut apart for 6 s. The leader entered the view again, left it once more for having had no leader, and so refused a read.
Its count of leaderless ticks seems to outlast the cut by a tick. Nothing was lost, and it is not fixed.

## Not built

| option | why not |
| --- | --- |
| Log the entry while the body is on its way | It saves two hops and a flush, but an entry could then name a copy that was never made. That is a planted bug of the placement's simulator. |
| Have the holder propose | One hop less, but a member's entries would come from several processes, and lose their order. |
| Confirm before the match | One hop less, and it breaks R25. |

## One connection that goes silent

Reads, puts and questions between members had no timeout, since an answer can rightly take a minute. They ended when the other member stopped answering pulses, which use another connection. So one dead connection held them for good.

A timeout for each call would fail long polls, and under overload would do work twice. TCP's own timeout does not see a proxy that acknowledges and passes nothing on. So a connection that is quiet under a call is asked for a sign of life,
and any byte counts: the end that is slowly receiving a large frame says so at each tick. After 2 s with none, its calls fail and go to another holder or a new connection.
