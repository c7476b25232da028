# A reissue from an earlier roster gave back a role that had been taken away

**Found by.** A lead of an independent tester (a model), which a unit test confirmed.

**How it showed.** An observer was removed. After a theft, `reissue --as-in` made it one again, and said nothing.

**Cause.** Keys came back only by name, but roles were copied from the earlier roster.

**Fix.** An office keeps the roles that both rosters give it. The command lists the rest, and `--bring-back` restored them, [which was a mistake](lead-bring-back-revives-roles.md).

**Test.** `an_earlier_roster_brings_no_role_back_with_a_key`.

**Cost.** Roles that a thief took away must be given again.
