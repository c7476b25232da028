# A revoked office accepts the sends that waited for its relays

**Found by** an independent tester (a model).

**Promise.** A revoked office that knows it answers sends with 403 `revoked`.

**How it shows.** After each start, a revoked office holds the first sends for 5 s, to hear from its relays. They tell it that it is revoked, and its status says so. It then answers those sends with 202. That mail cannot leave.

**Cause.** `admit` (`crates/api/src/outbox/send.rs`) calls `check_can_send` before the wait. After it, `check_can_accept` (`crates/api/src/office.rs`) asks again only whether the office stands down.

**Fix.** The check is in `Office::check_can_accept` alone, which every way of sending passes, and is made again after each of its waits.

**Fixed.** `sending/revoked_office_accepts_mail_at_its_start.py`.
