# The fleet view shows a successor that has never run as just heard, with a safe plan

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Each figure is the office's own word, as of its last contact." (docs/operations.md)

**Trigger.** Plain use. `revoke`, then `succeed`, and the new machine is not started.

**How it shows.** "2s ago", safe plan "yes", "0 in trouble". Those figures are the seized machine's. By the code they stand for 50 minutes. 3 of 3 runs. The control passes.

**Cause.** Reports are kept by office id and not by key (`HealthReports::latest`, crates/protocol/src/health.rs; `json`, crates/api/src/monitoring/fleet.rs).

**Fix to try.** Keep the key with each report, and show `never heard` if it is not the present one.

**Test.** `fleet_shows_successor_alive.py`
