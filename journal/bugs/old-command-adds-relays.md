# The command of 0.5 founds a second quorum after the upgrade

Found by an independent tester (a model), and fixed (`old_command_adds_relays`).

Every node was upgraded while the network was whole. The operators kept the old command, and added 18 relays on one side of a later cut. 70 s after "Published", the revoked office read new mail there.

**Cause.** A relay [inherited its roster's voters](../first-voters.md) if that file had 0.5's format. So each folder was a founder, and 0.5 can write any fleet into one.

| option | what it leaves, or costs |
| --- | --- |
| Inherit only in a folder that has served under 0.5 (commit 160623d3) | Small operators that lie wholly on one side still grow a quorum (`old_command_grows_operators`). A side that grew under 0.5 keeps its own (`side_grown_before_upgrade`). Some networks of 0.4 need `attest-stopped`. |
| Inherit nothing, and let `delegate anchor` attest when the roster has no attestation (not built) | No new step. But a rotation drops the attestation, and a restored delegate lacks it. Naming an anchor in an outage would then found a quorum, though nobody had said anything false. |
| Inherit nothing, and use `attest-stopped` (not built) | It needs an upgraded office, and signs each time. A cut-off side asks for the step too, and would get a quorum from whoever obliged. |
| **Inherit nothing, and add `delegate first-voters`** | One more step. No wire format or stored form changes. |

**Fix.** The command signs the same attestation as a first enrolment. It needs no running node, so the first upgraded relay can bring it, and no mail waits for it. `up` takes the step for a local network.

It signs once. A repeat hands on the first statement, under which a grown side has no quorum. It refuses after a rotation by this version or an anchor's claim, since the network may then have had voters.

Relays with no voters used to count towards "Published" in a network too small for mail. That exception is deleted: a side that has missed the statement could make itself that small.

**What is left.** Both are in [the fault model](../../docs/promises.md#the-fault-model).

- A cut-off side whose relays and offices all still run 0.5 keeps whatever quorum 0.5 gives it. No code of this version runs there.
- The delegate's word can be false: relays that its roster has dropped still run, or it has stated voters before, and neither its folder nor the side that it asks shows that.

**Cost.** If the step is forgotten, mail waits as `no_quorum`, and `status` and `doctor` name the command (`first_voters_are_forgotten`). If over a third of the relays are replaced between the statement and the upgrade,
or this version rotates the delegate's key first, it takes `attest-stopped`.
