# The roster no longer guesses what a signer means

**Decision.** Every network runs `delegate first-voters` once, and a folder's first roster needs the network's id. A node takes a retired key's list of bans that frees a relay only once a quorum of relays shows it.

## The problem

An independent tester (a model) sorted the known bugs by cause. In three, a command or a node chose between two histories that look the same from where it stands.

| what was guessed | how it showed |
| --- | --- |
| That a delegate's folder with no office is at the network's beginning | A copy began the network, and the untouched original later began it again on a rebuilt side. Both sides were confirmed within 2 s (`original_delegate_founds_again`). |
| That a folder's first roster is of the right network | The guide's steps for a successor had no `--network`, so the new machine joined whichever network's file it was given. |
| That a retired key's list which frees a relay is a thief's | An office that was off and was handed the rotation as a file kept a lifted ban, and missed a new one, until `take-over` (`rotation_by_file_keeps_a_lifted_ban`). |

## Who begins a network

[0.6 had the first enrolment sign the first voters](first-voters.md), so that the guide of 0.5 kept working. Each later bug added a guard: a file that holds its own time of birth, then a check that the key is the first delegate's. [A third was tried and undone](bugs/new-delegate-founds-again.md), since the original of a copy has seen the very commands that a true beginning has.

| option | verdict |
| --- | --- |
| Another guard in the folder | None can exist: the two folders are the same, byte for byte. |
| A flag on the first enrolment | A script would pass it to every enrolment, and so to a restored folder's. |
| A command before the first office | `awaits_first_voters` and 0.7's command both need an office, and it would invite a statement before all operators' relays are in. |
| **The command that upgrades already use, printed by the first enrolment** | One more line in the guide. The birthmark and both guards are deleted. What is signed is byte for byte what 0.7 signs. |

`up`, `demo` and the lab make all keys in one step, and already signed the first voters by name.

A network that skips the step moves no mail. `status` and `doctor` then name `attest-stopped`, and not `first-voters`: a node cannot tell a forgotten step from a side of new relays, and [advising the latter leaked](bugs/network-of-06-seems-to-lack-voters.md). Both cure it (`new_network_forgets_first_voters`).

What is left is a person who runs the printed command in a network that has run. The message says when not to.

## Which network

Fixing the guide's line would have left the next omission to chance, so `roster update` refuses a first roster without `--network`. The refusal does not print the file's id, since that would be pasted back. `init relay --roster` needs none: its request is signed for one network, and the operator's `enrol` refuses another's.

No test ran the guide's own lines. `deployment_guide_works_as_printed` now does, but for those with `ssh`, `systemctl` and the root's question.

## A retired key's bans

Goma holds the list {north-0}, has the rotation, and is offered {south-0} by the retired key. Headquarters, in `retired_key_lifts_its_ban`, holds {north-0}, has the rotation, and is offered {}. The first is honest and the second a thief's, and no roster tells them apart.

| option | verdict |
| --- | --- |
| Always take the latest list | Built. It fixes Goma, and lets a retired key free a relay. |
| Keep the union of all its lists until `take-over` | Goma gets the new ban but keeps the lifted one, so offices still differ. To spread old lists the wire would need more than one rank. |
| A stopped node forgets its list when it is handed a rotation | It misses a running office that is cut off, and a jammer could then bring the thief's list first. |
| Take it from more relays than there are jammers | The jammers and one relay that missed the ban would do. |
| **Take it once a quorum shows the roster that it would give** | That quorum overlaps the one that published the ban, in an honest relay, which would have refused a thief's list. About 15 lines, and pongs already carry the digest. |

Only the first and the last were built. The plan was to delete the refusal, and that was wrong: the missing fact is not in the roster, but the relays have it.

The sync that sends such a list ahead of the rotation stays. Without it, a list that only one office holds would be refused by every relay, and the rotation would not read as published.

In the simulator, 12 of 72 relays hold a thief's list while an office that was cut off catches up. All offices end with the honest bans (`a_retired_keys_list_lifts_a_ban_only_where_a_quorum_shows_it`).

**What is left.** With no quorum in reach, such an office keeps its old bans until there is one. A relay that never heard of a ban can still be given the thief's list.

## A second look

An independent tester (a model) tried these on real processes, and found two faults.

- **First voters who are nobody.** With no relay in the delegate's folder, `first-voters` signed for 0 relays. Two halves of the operators that had not met then each had a quorum within 2 s (`first_voters_are_nobody`). It now refuses. 0.7 signed the same unasked, and a network that has run is past the danger. With only some operators' relays the step does no harm: every quorum must include those, and with one and three operators of four, mail moved once the rest came.
- **The id was handed over after all.** A wrong `--network` was refused with the file's own id, ready to be pasted back. That refusal now leaves it out too.

Nothing was found in these:

| tried | result |
| --- | --- |
| The missed list of bans, with all relays and headquarters on 0.7, at one office, at three members, and at a relay | Each takes it. The office keeps it over a restart with no relay, and refuses the retired key's next list. |
| The same with half of the relays stopped | It takes the list once they are back. |
| A network that 0.7 made and ran, upgraded signers first. The same with only its relays made by 0.7. | Mail moves throughout. No enrolment in a network that has run prints the step, and a repeat signs nothing. |
| `operator replace --through`, with 0.7 at either end | It works. |
