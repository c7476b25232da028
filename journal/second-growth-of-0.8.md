# The second growth of 0.8: what it gave, and what it bred

Eight changes were built side by side in about an hour, and each then had half an hour with an independent tester (a model). [Where the time goes](where-the-time-goes.md) and [the runs at scale](scale-0.8.md) have the figures.

## What was found

| change | found by its tester | new with the change |
| --- | --- | --- |
| [Short shares](short-shares.md) | The page left out the cipher's warning if a letter's first copy went in full shares. The argument stood. | Yes |
| [Early offers](early-offer.md) | Nothing in the mechanism. Two needless marks and a jammer's false word of absence lay beside it. | No |
| [The barrier, and members' editions](round-trips-between-zones.md) | Nothing. A planted bug was being caught only by luck. | |
| [Channels](many-channels.md) and [large files](large-file-speed.md) | A test had been bent round a real fault, a limit on memory had been raised, and one damaged message could fail other channels' mail. | In part |
| [Lists](lists-follow-their-answers.md), [signatures](signatures-in-batches.md), [the drop folder](turns-in-the-drop-folder.md) | Nothing | |
| [Settings](settings-from-headquarters.md) and [gateways](gateways.md) | [Three ways off the gateways](bugs/ways-off-the-gateways.md), and a thief's date that outlived a rotation | Mostly |
| [Clients](clients.md) | [A null key became a key, and lost a second equal message](bugs/clients-null-key-and-timeouts.md). Two timeouts were wrong. | Yes |
| The first run at scale | [Mail that was read and reported failed](bugs/settlements-out-of-order.md), once in 3.3 million, and two collapses | No |

**The worst bug was the oldest, and only full machines showed it.** It needs commits that wait over 2 s. Once its cause was known, a script showed it 6 times of 6 on one machine.

## Tests that pass by their seed

The simulator is exact, so any change of the protocol gives each test other random draws. Run on other seeds, five tests of waits failed on one in seven to one in two, with no change at all: [three of crowds](early-offer.md#crowds), [one of jams](patience-after-a-cut.md), and [one of rates](scale-0.8.md#only-where-the-rate-is-declared).
Their bounds hold on their seeds, and not in general. That had two effects that we regret.

- Early offers are off where all relays are within 12 ms, partly because two such tests tripped.
- The test of jams turned red, and is green again after a change whose gain is within the noise. A seed that still fails is now a test that is expected to.

A bound on a wait should be judged over many seeds. Until then, a red test of this kind calls for a sweep with the change and without it. That told a true regression of the rates from a reshuffle within a minute.

## Wrong guesses

- **That a parallel commit shortens the wait.** It moves only `accepted`, and [was not built](round-trips-between-zones.md#why-the-copy-does-not-go-beside-the-entry).
- **That 0.6's machines would do again.** The same layout was full before any fault, since its hosts took more, so the first run said nothing of calm minutes. A look at idle time after 20 s would have told.
- **That a quicker file changes no test.** One script had counted on a note overtaking it.
- **That a script's one failure was chance.** [It had passed by a race](bugs/unseen-failure-goes-with-the-history.md), and hid two clocks that should have been one.

## Not shown

- The fixes of [both](scale-0.8.md#late-relays-pass-for-losses) [collapses](slow-commits.md) are shown only in the simulator, and no run at scale recorded the rates or windows that would prove their causes.
- No record of clients was checked against the promises after these changes, beyond CI's outside checks and the lab's checker at scale.
- ARM ran only under emulation, and the container recipe never ran.
- `a_failed_read_of_a_queued_message_is_tried_again` met no fault in 11 runs of 24 on a busy machine, since no load read `store.db` itself. It repeated its set-up until the fault struck, and [was later traced](chance-failures-rust.md).
