# Sends got 507 while `disk_full` was 0

**Found by.** An independent tester (a model).

**How it showed.** An office that had filled its disk refused every 2 MiB send, with the metric at 0 and `can_send` true.

**Cause.** The status asked whether a message of no bytes would fit. A disk that fills comes to rest just above that.

**Fix.** After a refusal it asks about the largest message. The metric, `doctor` and the fleet report all go by `StoreStatus::lacks_disk`.

**Test.** `tests/bugs/backups/disk_full_metric_stays_0.py`.

**Cost.** For up to a minute `can_send` is false although a small message would fit.
