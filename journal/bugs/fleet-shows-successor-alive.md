# The fleet view shows a successor that has never run as just heard, with a safe plan

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Each figure is the office's own word, as of its last contact." (docs/operations.md)

**Trigger.** Plain use. `revoke`, then `succeed`, and the new machine is not started.

**How it shows.** "2s ago", safe plan "yes", "0 in trouble". Those figures are the seized machine's. By the code they stand for 50 minutes. 3 of 3 runs. The control passes.

**Cause.** Reports are kept by office id and not by key (`HealthReports::latest`, crates/protocol/src/health.rs; `json`, crates/api/src/monitoring/fleet.rs).

**Fix.** The observer notes four bytes of the key with each report, and shows only the present key's. That one also replaces a former key's whatever their dates, since a thief can date a report an hour ahead.
Reports that 0.6 saved name no key, and count only for an office that has had no other. So after the upgrade a successor reads `never heard` until it next reports.

**Test.** `fleet_shows_successor_alive.py`
