# The listed stops that had no test

Each open bug must have a test that is expected to fail, and these entries of the README had none. Each was reproduced. Where to go on would be to guess, its test asserts the stop and the way out instead.

| entry | what the run showed | verdict | test |
| --- | --- | --- | --- |
| Relays forget their voters, or are replaced before the first start | Forgetting alone stops nothing. Mail waits if half were also replaced since the last attestation. | The stop is right: a rebuilt side of a split has the same disks and links. | `forgotten_voters_wait_for_the_delegate` |
| The delegate's key is rotated before the first start | As listed. A rotation drops the attestation. | [Fixed since](bugs/rotation-before-the-first-start.md) | `rotation_before_first_start` |
| Four of nine voters leave | The seed still stops. | Open | `voters_settle_though_one_leaves_just_after_two_have_joined` |
| `store.db-wal` is deleted or emptied | A start and `repair` refuse, but no backup is needed. With `commits` deleted, the earlier mail arrived. | The stop is right: accepted mail is gone, and nothing names it. | `lost_log_stops_office` |
| One of two zones is lost | As listed. | The stop is right, and the lack of a command is open. | `lost_zone_cannot_be_replaced` |
| A member is damaged while another is down | Nothing is accepted. Starting the absent one ends that, and so does replacing it. | The stop is right: one sound database is no majority. | `damaged_member_waits_for_absent_one` |
| A file that trickles, or lies at another member, keeps its room | As listed, in the simulator. | Open | `a_file_that_only_trickles_gives_way_too`, `a_silent_senders_file_gives_way_to_one_at_another_member` |
| Keys outgrow their room among members | See below. | Open | `one_key_outgrows_the_disk` |
| A channel of 0.3 confirms its name | A thief of the recipient's key reads the number in an offer. | Open | `a_stolen_key_confirms_no_guess_of_an_old_channels_name` |
| A failure before a crash raises no alert | The counter is 0 after the restart. | Open | `crash_hides_failure_from_alerts` |

## Wrong guesses

**Keys.** With 8 of 48 relays lost, three members' mail could read `disk_full` for a while, but all arrived in each of three runs. It stayed stuck only when one key did not fit: with 11 lost, 8 MiB on a disk with 165 MiB free.
A plain office stops there too, so the entry was wrong to name only members.

**Voters.** We replayed the seed's leavings and joinings by hand, with 24 pairs of gaps, and all settled. So its cause is not only their timing, and is not known. The test keeps the seed.

The first control for it failed, which showed another stop (`two_of_nine_relays_are_replaced_at_once_while_the_anchor_is_away`). These relays were replaced in the same instant, with the anchor off:

| relays | operators | jammers | replaced | mail |
| --- | --- | --- | --- | --- |
| 9 | 3 | 2 | 2 or 3, of different operators | waits |
| 9 | 3 | 1 | 3, of different operators | waits |
| 9 | 3 | 1 or 2 | 3, of one operator | goes on |
| 18 | 3 | 2 | up to 3 | goes on |
| 48, 60 or 144 | 12, 4 and 12 | 6 | up to a third | goes on |

## Not run

Replacements or a rotation during an upgrade, and damage to both `commits` and the log.
