# The command of 0.5 founds a second quorum after the upgrade

Found by an independent tester (a model), and narrowed (`old_command_adds_relays`).

Every node was upgraded while the network was whole. The operators kept the old command, and added 18 relays on one side of a later cut. 70 s after "Published", the revoked office read new mail there.

**Cause.** A relay [inherited its roster's voters](../first-voters.md) if that file had 0.5's format. These folders have it, though they never ran 0.5.

A design can do better, since these disks are not those of a whole network. The roster lists nine more relays, which are silent, and the new folders show no run.

| option | cost |
| --- | --- |
| **Inherit only in a folder that has run** (built) | Each earlier release needs a trace of a run. A network that 0.5 made and never started needs an attestation. A side that ran 0.5 keeps the leak. |
| Inherit nothing, and have the delegate attest at the upgrade | One more step, and no mail moves until it is taken. The leak then takes a person's false word, as with `attest-stopped`. |

**Fix.** The trace is an entry in `starts` in 0.5's form. The file alone would not do, since this version writes it too, and a restart would then inherit. A folder that has `voters` inherits nothing.
Relays that served no office settle on the word of those that did.

Releases before 0.5 leave no trace. Such a folder *presumes* its roster's fleet: operators keep their weight, but every relay counts as newly joined. A fleet that no relay has left still settles unaided.
Any other needs `attest-stopped` (`changed_fleet_of_04_is_attested`).

**What is left.** A side whose new relays served offices under 0.5 keeps the second quorum that it had then. And operators that are wholly on one side can still gain weight there (`old_command_grows_operators`).

**What failed.** We first gave such folders the memory from before the first relay, which presumes no weight. But it needs every operator, so no mail moved in a network of 0.4 with three of five upgraded
(`old_nodes_miss_revocation`). Those disks are the same as a grown side's. Only the links differ, since relays of 0.4 answer and cut-off ones do not.
