# A lone member that loses its records cannot be repaired

**Open.** Found by the developers (models), while fixing [the same at a plain office](lost-records-end-the-store.md).

**How it shows.** A page of `records` is lost beyond the parity. `repair --lose-mail` refuses, though the queued mail is sound.

**Cause.** The member's place in the group's log is among those records.

**Fix to try.** Turn it into a plain office in that repair.

**Test.** `lone_member_loses_records` is expected to fail.
