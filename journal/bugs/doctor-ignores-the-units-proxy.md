# `doctor` calls a working office `blocked_port`, if its proxy comes from the unit's environment

**Open.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `proxy` is by default "from the environment", and `doctor` "goes through the office's proxy" (docs/operations.md).

**Trigger.** Plain use. The office has `HTTPS_PROXY`, and `doctor` has not, as under `sudo`. Only the proxy is let out.

**How it shows.** Mail flows. `doctor` exits 1: "0 of the 18 relays tried answer ... take no TCP connection". 3 of 3 runs. Control (`proxy` in the settings) passes.

**Cause.** `examine_office` (`src/inspect/doctor.rs`) calls `Proxy::choose` with its own environment, and ignores the links that the running office reports.

**Fix to try.** Have the status name the proxy in use. Report no `blocked_port` while the office's own links give a safe plan.

**Test.** `doctor_ignores_the_units_proxy.py`.
