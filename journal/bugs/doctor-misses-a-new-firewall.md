# `doctor` passes a machine that can connect to no relay

**Found by.** An independent tester (a model), after 0.7.0.

**Promise.** `doctor` "tries the relays", and reports `blocked_port` (docs/operations.md).

**How it shows.** A firewall refuses new connections and keeps the open ones. `doctor` has not even a warning, though the office's next start will reach nobody. Just after a full cut it also exits 0, and says that the office reaches the relays.

**Cause.** [A fix for proxies](doctor-ignores-the-units-proxy.md) has `examine_office` (src/inspect/doctor.rs) call any fault of its probe good while the office can send, whether or not that has a proxy.

**Fix.** While the office can send, the fault is a warning, with its own code and advice.

**Cost.** An office whose proxy is named only in its unit gets that warning too.

**Test.** `package/doctor_misses_a_new_firewall.py`
