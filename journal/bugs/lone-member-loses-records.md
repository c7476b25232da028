# A lone member that loses its records cannot be repaired

Found by the developers (models), while fixing [the same at a plain office](lost-records-end-the-store.md).

**How it shows.** A page of `records` is lost beyond the parity. `repair --lose-mail` refuses, though the queued mail is sound.

**Cause.** The member's place in the group's log is among those records.

**Fix.** `repair --lose-mail` stands in for the records as at a plain office, deletes the place in the log, and keeps the member's number. A start that finds such a store gives up its seat and goes on as a plain office. The repair does not touch the seat, so no crash can fall between the two.

**Cost.** Scoped tokens must be made again, as after a restore. That start copies all mail once. A member with company is still refused.

**Test.** `lone_member_loses_records`.
