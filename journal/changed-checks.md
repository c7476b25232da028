# Checks that were changed

When a fault test fails, the system is fixed. If the test is wrong, it is replaced by one as strict, and the change gets a
second reading. This is that reading, at 457ef56. The witness's excuses and the check of seed 109910 have changed since: see
[order](order.md#the-checks).

| change | was the old check wrong? | is the new one as strict as the rules allow? |
| --- | --- | --- |
| Outside check: marks after a sender's restart | Yes | It was not. Tightened. |
| Outside check: repeats after a later run | **No.** It had found a bug, fixed in 02c6f06. | It was not. Tightened. |
| Outside check: `never_weaker` | Yes, by milliseconds | Replaced here, and read again apart from this: it still fails a sender that keys after saying that it cannot. |
| Witness: marks in a first run | Yes | No: any restart of the sender excuses them. |
| Witness: mail for a revoked office | Yes | Yes |
| Witness: reordering after a restore | Yes | No: it would not notice the loss of 02c6f06. |
| `stolen_recipient.rs`: a wait of 2 s | Yes | Yes |
| `one_peer_cannot_take_a_pool` | Its figure never changed: 4 MiB of 12. | Yes |

## The outside check

**Marks.** A sender with no note of the recipient's run, and a recipient in its first run, look exactly like a wiped
recipient, so the mark is needed. But the check admitted it after any restart of the sender. It now admits it only if the sender
started from a disk that had seen no delivery to that recipient.

**Order.** A repeat after a later run is a breach again, but for the cases in [the promises](../docs/promises.md#what-remains). The
records of seeds 6 and 7 from before the fix now fail, with 1 and 33 breaches. Seed 1 had failed on a mark, which is still admitted.

The promises page said that order can break for a message "delivered more than 8 starts ago". On real processes (back up, collect,
restart with mail each time, wipe the recipient, send, restore) it held after 1 and 7 starts, and broke after 8 and 9. It also broke
for a message accepted 8 starts ago and delivered only one start ago. The page was corrected, and the check follows it.

The old check silently excused a given-up message that was first shown late, if both offices had rolled back at all. That is now
counted, and needs the sender to have forgotten giving up, and the recipient the later message. Three drafts of this were too
strict. Each failed a run that the old check passes, and in which no disk could have known better:

| seed | the draft's mistake |
| --- | --- |
| 7 | It had no such exception. |
| 4100 | It took a live backup to hold nothing from after the moment that it was asked for. |
| 4107 | It demanded that the sender had also forgotten the later message. |

**Never weaker.** Seed 4101 failed the check as it stood. A message sent 27 ms after 37 of 72 relays had died was keyed with `z` = 31
and `k` = 1, kept its cap, and crossed on the 35 others. That was once in 109 starvations, on 3 crowded cores. The likely cause is that
the sender had not yet read all the closes, and a plan is judged on what it knows. In 12 directed starvations `can_send` was false
within 7 ms, and none of the 120 messages sent after that was keyed. The check now starts when the sender says so, or after 1 s
of running if it does not.

## The simulator's witness

The old forms of the first two checks were never committed, so they are judged from [their description](simulator.md#checks-that-were-wrong).

- **Marks.** Wrong for the reason above. The new check also excuses a sender that does hold the note. Only the outside check
  holds that case.
- **Revoked mail.** An office's id outlives its key, so waiting is right. The new check, in `explore.rs`, demands the reason and then
  the settling. But the witness never clears `revoked`, so at a successor it goes on excusing "failed, and then delivered".
- **Reordering.** Going back at both ends can be undecidable, so the old check was wrong. The new one excuses any resurrected message of an
  unheard-of run, even among the last 8, which only a test in `rollbacks.rs` and the outside check hold. Across the recipient's disks
  it excuses any resurrected message, without counting it. In the 1,500 rollback seeds below 9,000, the excuse on one disk was used 52
  times, each after a wipe of the sender, so it hid nothing there.

## The swollen message

A wasteful plan now waits as long as it would take to send, here 1.44 s. With the old 20 ms the next wide report would replace it, and
nothing would swell. With 2 s the test passes, and keys one message of 18 MB. With the branch of the guard in `launch.rs` patched out
of the test's binary, it keys all ten and fails, with 180,127,440 bytes in use.

## Seed 109910

The test is wrong: its traffic does not fit. The seed draws two operators of 33 relays under the real policy, so the only safe plan
is `n` = 66, `z` = 59, `k` = 1. When the faults stop, 67 messages await a 400 kbit/s uplink: six with shares of 279,479 bytes, one of
17,328, and sixty of at least 4,096.

| | shares | time on the link, of 2,400 s allowed |
| --- | --- | --- |
| the 60 shares of each that decode, with no headers | 116.4 MB | 2,328 s |
| the same, with 52 bytes of TCP/IP for each 1,448 | | 2,412 s |
| whole first waves, with TCP/IP | 128.0 MB | 2,653 s |
| sent | 114.7 MB | 2,400 s, with the link 99% busy |

No share was sent twice, and each wave ended early on its receipt. The seed and the limit are unchanged.

## The runs

`outside_check.py --seconds 180` on the binary of 457ef56, two at a time on 3 cores, with data in memory. Each had 79 to 97 restarts
of offices, 24 to 29 rollbacks and 298 to 401 restarts of relays, and settled within 5 s. Seeds from 4108 on were first run after the
last draft of `order`, and the others' records were judged again by it. All ran under the old `never_weaker`.

| seed | messages | admitted: first shown late | admitted: marks | breaches |
| --- | --- | --- | --- | --- |
| 1 | 19,791 | 0 | 0 | 0 |
| 6 | 21,387 | 0 | 10 | 0 |
| 7 | 21,754 | 10 | 0 | 0 |
| 4100 | 20,159 | 3 | 0 | 0 |
| 4101 | 19,717 | 0 | 0 | 1, `never_weaker` |
| 4102 | 21,081 | 0 | 14 | 0 |
| 4103 | 21,357 | 0 | 0 | 0 |
| 4104 | 17,435 | 5 | 1 | 0 |
| 4105 | 18,505 | 2 | 0 | 0 |
| 4106 | 20,838 | 0 | 0 | 0 |
| 4107 | 21,159 | 5 | 14 | 0 |
| 4108 | 20,248 | 0 | 0 | 0 |
| 4109 | 19,889 | 1 | 3 | 0 |
| 4110 | 21,163 | 5 | 0 | 0 |
| 4111 | 21,349 | 2 | 23 | 0 |

No run showed a repeat out of order.

Two more ran on the binary of 385dcf3, with the new `never_weaker`, and found no breach. Seed 4112 had 20,740 messages, with 7 first shown
late and 1 mark admitted, and seed 4113 had 21,419, with none. In all 14 starvations every office said `can_send: false`.
