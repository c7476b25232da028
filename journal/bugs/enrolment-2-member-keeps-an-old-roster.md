# A member that lost the relays judged by an old roster for good

**Found by.** An independent tester (a model), on real processes.

**How it showed.** One of three members lost its way out. It left a revoked office's mail unmarked, left offices out of a bulletin, and sent mail for
a name to the office that had given it up.

**Cause.** The roster is not in the members' log, and each member fetched it only from relays. The others carried whatever that member accepted.

**Fix.** Members pull the charter and the delegate's updates from each other: each second, on `POST /v1/roster`, and before they judge by a copy that
has gone unchecked for 3 s (`api/roster/fellows.rs`).

**Test.** `tests/bugs/roster/member_keeps_old_roster.py`.

**Cost.** One small request a second between each two members.

**Tried, and wrong guesses.** Putting the roster in the log would be exact, but its updates are signed and merge in any order, so they need no log,
and the log's format stays.
