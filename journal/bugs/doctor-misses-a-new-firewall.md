# `doctor` passes a machine that can connect to no relay

**Open.** Found by an independent tester (a model), after 0.7.0.

**Promise.** `doctor` "tries the relays", and reports `blocked_port` (docs/operations.md).

**How it shows.** A firewall refuses new connections and keeps the open ones. `doctor` has not even a warning, though the office's next start will reach nobody. Just after a full cut it also exits 0, and says that the office reaches the relays.

**Cause.** [A fix for proxies](doctor-ignores-the-units-proxy.md) has `examine_office` (src/inspect/doctor.rs) call any fault of its probe good while the office can send, whether or not that has a proxy.

**Fix to try.** Excuse the fault only if the office says that it uses a proxy, or make it a warning.

**Test.** `package/doctor_misses_a_new_firewall.py`
