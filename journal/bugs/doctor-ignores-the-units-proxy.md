# `doctor` calls a working office `blocked_port`, if its proxy comes from the unit's environment

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** `proxy` is by default "from the environment", and `doctor` "goes through the office's proxy" (docs/operations.md).

**Trigger.** Plain use. The office has `HTTPS_PROXY`, and `doctor` has not, as under `sudo`. Only the proxy is let out.

**How it shows.** Mail flows. `doctor` exits 1: "0 of the 18 relays tried answer ... take no TCP connection". 3 of 3 runs. Control (`proxy` in the settings) passes.

**Cause.** `examine_office` (`src/inspect/doctor.rs`) calls `Proxy::choose` with its own environment, and ignores the links that the running office reports.

**Fix.** With no `proxy` in the settings, an office that can send overrules the command's own probes. The status does not name the proxy, whose address may hold a password.

**Test.** `doctor_ignores_the_units_proxy.py`.
