# A check of mixed versions

**Decision.** Two scripts run the real 0.7 beside today's program, in every run of CI, the quick one too.

**The problem.** Five releases in a row cut off every node that was not yet upgraded. No test could object. `running_network_of_06` sends mail at each step,
and reads it only once all nodes are upgraded, so it passes although 0.6 and 0.7 cannot link at all.

## What runs

48 relays of 12 operators under the default policy, and nine offices, one of them with three members. The three that are always on send each other
up to ten messages a second each way, of 15 bytes to 200 KB, in three priorities, some with a deadline.

| step | the mix that it adds |
| --- | --- |
| One office that is a mailbox, and half of the part-time offices | New offices on old relays alone, old and new offices both ways, and a new office with old members |
| Half of the relays, one by one | Both kinds of office on both kinds of relay |
| The signers | An enrolment, a revocation, a ban, a role, a policy and a rotation reach old offices, members and relays |
| The members, together | New members with an old office |
| The other relays | Old offices on new relays alone |
| The last offices | None. Every sender must then read `collected` for all of its mail. |

Before each step, two senders leave mail for four recipients and stop. After it the recipients start. So that mail can only have come through a mailbox,
it lies there while the mailbox is upgraded, and all eight mixes of sender, mailbox and recipient occur.

## Judging a stall on a busy machine

A wait runs from a message's first offer until it is read. It takes in an office's own restart, since users wait for that too.

| option | verdict |
| --- | --- |
| 10 s by the wall | Not kept. The members' restart alone takes over 4 s, and CI has [starved nodes before](quick-ci.md). |
| A longer limit | Not kept. It would pass a real stall of 30 s on a quiet machine. |
| Leave out the time by which a sleeping thread wakes late | Not built. The scheduler favours sleepers, so we expected it to see little of what busy threads lose. |
| A control network beside it | Not built. It doubles the load that it is meant to allow for. |
| **A clock that runs at cores over runnable threads, and never under a sixth** | Kept. It reads `/proc/loadavg` every 50 ms. On a quiet machine it is the wall's. |

**Its cost:** in the whole CI, where scripts run side by side, a stall of between 10 and 60 s can pass. Each step prints its longest wait on both clocks.

## Runs

On a shared machine of 32 cores, with a load of 30 to 200.

| run | result |
| --- | --- |
| Longest wait, while the members restart | 4.1 and 4.3 s in the two runs whose output we read |
| Longest wait in any other step | 0.1 to 0.3 s |
| A whole run | 52 to 69 s |
| Once the race below was mended, against format 8 | 11 runs of 11 passed |
| Before that, two runs at once on two shared cores | One passed in 79 s, and the other met the race. Neither stalled. |
| With 0.6 as the old side | Fails in the first step: `HQ-to-North stalled for 12.3 s, of which 10.0 count` |
| The rosters, with 0.5 as the reader | Fails at the first file, for its format |

## Wrong guesses

- **That every office returns to 48 links.** None links to a banned relay, so the script waited for ever after its own ban.
- **That a grant has reached the anchor when its command ends.** In 2 runs of 12, the export for the rotation lacked a role that had just been signed.
  The new key rightly left it unadopted. The script now waits until the old nodes hold it, which checks one thing more.
- **That `roster show` tells whether a roster was understood.** It shows no bans, mailboxes or voters. So 0.7 must also export the very bytes that it was given,
  and in the running network an old observer must name the ban.
- **That a fixture of 0.7's members fits the test for 0.5's.** That test expects a lease to be void after the upgrade. Since 0.7 a lease outlasts a restart, so this one must hold.

## Not covered

Files of several pieces, bulletins, cancels, jammers and crashes are not in the mix. Held mail has 90 s for each shift, and no bound of 10 s.
Members of two versions never run together.

## What the version number hid

The check first ran while both programs called themselves 0.7.0. Raising the number showed two places that took "it links to me" for "it is my version".

- `fleet --relays` gave the observer's own version for every linked relay. A relay now says which it runs, in a frame that 0.7 skips. It goes only to observers, once a link: in every pong it would cost every idle office bytes, and in answer to each `Hello` about four frames a message.
- A signer took no word on publication from an office of another version, so every revocation through 0.7 would have exited 5. Only offices before 0.7 are now disbelieved.
