# The explorer's breaches before 0.6

An independent tester (a model) asked whether seeds 2906, 5792 and 7400 showed a regression since b67e1643, and traced the other seeds that breach. Nothing was fixed.

## The same new seeds on both builds

| seeds | breach | b67e1643 | 2c8989fc |
| --- | --- | --- | --- |
| 600 of all kinds, from 9100000 | a healthy pair waits past its bound | 0 | 1 |
| 2,400 that test isolation: 600 from 9200000, 1,800 from 9300000 | the same | 14 | 10 |
| those 2,400 | a second rescue | 0 | 1 |

Long waits have not become more frequent. In seed 2906 the same message waited 53.6 s before and 54.8 s after, against a bound of 54.3. Seeds 5792 and 7400 passed at 2c8989fc.

## Causes

| seeds | what the trace shows | test that is expected to fail |
| --- | --- | --- |
| 8800543, wide 7730042 | Over a third of the voters leave. One relay alone has settled a later fleet, by which the rest would be a quorum. The others give their leads by the older fleet, and one relay's word settles nothing. The explorer's delegate attests only if no relay's memory gives a quorum, so it never does. | `voters_settle_though_one_leaves_just_after_two_have_joined` |
| 2906 | On an uplink of 400 kbit/s, a message has its grant, but waits 36 s while another pair's notes leave. That fits `patience`, by which smaller transfers go first. | `a_pairs_first_mail_passes_other_pairs_backlogs_when_relays_return` |
| 806 | On such a downlink, a message stands still for 41 s while two other pairs' mail comes in. | None |
| 8800370 | A thief's junk and first window queue for 17 s on a thin downlink before it is muted. | `one_frame_of_a_thief_on_each_link_does_not_bury_a_thin_line` |
| wide 8810142 | Eighteen offices write in one moment, and their first windows queue for 32 s on 1 Mbit/s. | None |

In a directed run of the last, a note waited 52 s behind sixteen senders, and 2.5 s behind one. Directed runs for 2906 and 806, with one message beside 1,000 notes, did not show their waits.

## A second rescue

In seed 9304910 a message of 400 KB on a line of 400 kbit/s is rescued twice, with only two jammers at work. The checker files that under promise 3, since each rescue is one more sharing. It reports no sharing past its cap, and the message arrives.

The seed passes at b67e1643. Commit 23520f09 rescues sooner and is the suspect, but nobody has bisected it, and one seed in 3,000 gives no rate.

## On a later build

Nearer the release, seed 9304910 passes, though nothing set out to fix it. Seeds 806, 2906, 8800370 and 8800543 still breach.
In the last, the message is now keyed before all traffic stops, and then reads `sending` for good. Whether the voters are still the cause was not checked.
