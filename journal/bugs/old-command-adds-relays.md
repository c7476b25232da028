# The command of 0.5 founds a second quorum after the upgrade

Found by an independent tester (a model), and open (`old_command_adds_relays`).

Every node was upgraded while the network was whole. The operators kept the old command, and added 18 relays on one side of a later cut. 70 s after "Published", the revoked office read new mail there.

**Cause.** A relay [inherits its roster's voters](../first-voters.md) if that file has 0.5's format. These folders have it, though they never ran 0.5.

A design can do better, since these disks are not those of a whole network. The roster lists nine more relays, which are silent, and the new folders show no run.

| option, none built | cost |
| --- | --- |
| Inherit only in a folder that has run | Each earlier release needs a trace of a run. A network that 0.5 made and never started needs an attestation. A side that ran 0.5 keeps the leak. |
| Inherit nothing, and have the delegate attest at the upgrade | One more step, and no mail moves until it is taken. The leak then takes a person's false word, as with `attest-stopped`. |

Commit 160623d3 narrows it: only a relay that served under 0.5 inherits voters. Small operators that lie wholly on one side can still grow a quorum, and some networks of 0.4 then need `attest-stopped`. It is not in the tree, and no independent tester has tried it.
