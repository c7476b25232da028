# One repeated send ends all three members, and every restart ends them again

**Found by.** An independent tester (a model).

**How it showed.** A plain office with one bad block of history, or with keys that its mend had left unreadable, grew to three members. A client repeated
an old send. All three exited with "the store is damaged", and again at each start, since the entry was committed.

**Cause.** A member took any damage that an entry met for its own, which the others could outlive. But members inherit their founder's damage, and
the mend had made such damage a state that lasts.

**Fix.** Damage that a client's request meets is that request's outcome: the batch is applied again without it, it gets 500 `corrupt`, and that goes
into the digest. Shared damage so costs one request, and a member that alone has it is outvoted and copies afresh. Damage that the office's own commands
meet still ends the member, as it does a plain office.

**Test.** `tests/bugs/members/repeat_kills_all_members.py`, also with `--mended`.

**Cost.** If two members share damage and the third does not, the third is the one that is outvoted, and its good copy of that row goes.
