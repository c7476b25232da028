# A thief whom 0.5 had disowned came back after the upgrade

**Found by.** An independent tester (a model), on real processes.

**How it showed.** Under 0.5 a thief gave Goma a key of its own, and `reissue --as-in` undid that. After the upgrade the thief's key had Goma's name again, in two ways.

| way | cause | fix |
| --- | --- | --- |
| The reissue had no `--office`, an office that had been off brought the thief's statements back, and `take-over` was run as advised. | Only a pin marked a key as stolen, so the grants were adopted. | A key that such a reissue retired counts as stolen. Under 0.5 its later grants never came into force either. |
| The root drafted a routine rotation on its own last file. | That file is from before the reissue, so the pin vouched for the thief's list. 0.5 did not void the thief's key. | Such a draft is refused. |

**What remains.** In the first, the thief's statement still voids Goma's real key: see [the missed bring-back](missed-bring-back-revokes-again.md). And `--stolen-since` believes
whatever file it is given, also one from the time of that theft. The root's review then lists the thief's offices as coming into force.

**Tests.** `tests/bugs/rotations/take_over_adopts_thief_of_earlier_release.py` and `pin_revives_thief_of_earlier_release.py`.
