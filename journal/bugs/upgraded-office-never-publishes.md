# After the upgrade from 0.5, nodes go on reporting "another version", and `revoke` cannot say "Published"

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** Nothing is published only "while" relays run another version, and a relay says so of an office only "until such an office links". (docs/relays.md)

**Trigger.** Offices that link to fewer than all relays, as by default. (a) An office is upgraded 30 s before the relays. By the code, two late operators do the same. (b) Plain use: the relays are upgraded first, as the changelog says, and the recipient 30 s later. Afterwards it is switched off.

**How it shows.** (a) all 120 relays run 0.6, but `revoke` waits a minute and exits 5 with "41 relays run another version", and `doctor` fails with `roster_stuck`. (b) Mail for the upgraded office waits as `other_version`, and `doctor` advises an upgrade. 2 of 2 runs of each. The controls pass.

**Cause.** `OtherVersions::met` (crates/protocol/src/links/other_versions.rs) forgets a key only when that node links here. A node that can link nowhere tries many more slots than it later keeps. It lasts until a restart, or for (a) until those relays are replaced.

**Fix.** (a) While such relays hold publication up, the office shakes hands with one at a time: at once after each that is upgraded, and otherwise down to one a minute. They do not simply lapse, since "Published" would then be said while they still ran the old version.
(b) A relay's word on an office lapses after 15 minutes, and a sender ignores it for as long after a frame from that office.

That left a restarted sender wrong for 30 minutes (`restarted_sender_reads_other_version.py`). So a relay now answers only when it next meets the office under another version. The true reason thus comes later: over 240 relays after 50 s, where it took 2.

**What is left.** A word that was true when it came counts for 15 minutes, or until a frame from that office.
`an_office_that_is_upgraded_and_switched_off_soon_stops_reading_as_another_version` shows that with scripted relays, and is expected to fail.

**Tests.** `upgraded_office_never_publishes.py`, `upgraded_office_reads_other_version.py`

**Since 0.8.** See [Answers that claim too much](../answers-that-claim-too-much.md).
