# A half-received message was sent again from its start if it had spent stock

**Found by.** An independent tester (a model), on real processes.

**How it showed.** A line dropped for 30 s with a large message over half there. All of it crossed again.

**Cause.** A transfer is named by its manifest, which covers the stock that it spends. The sender dropped the transfer, and began it again with no
stock, so under a name that the recipient did not hold.

**Fix.** A sender remembers the manifests of dropped transfers that spent stock, and goes on under the old one if the recipient lists it. The shares
and the ledger are the same.

**Test.** `tests/bugs/outages/half_received_starts_over.py`.

**Cost.** Up to 64 manifests for a recipient. A sender that restarts meanwhile still begins again.
