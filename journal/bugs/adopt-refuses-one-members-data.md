# `key adopt` refuses the member's data that the guide says it takes

Found by an independent tester (a model). 0.6.0 has the same check.

**Promise.** "For an office of several members, use a backup, since one member's `data` may lack mail. If there is none, move `data/group` aside, and `key adopt` takes what that member has" (docs/encryption.md).

**Trigger.** Those steps, with a member that lacks any one body. That is usual among five.

**How it shows.** It exits 1, and advises the `member.toml` or the backup that the operator lacks. The successor gets none of the mail or history on that disk.

**Cause.** `rekey` (crates/store/src/rebuild/rekey.rs) fails with `ONLY_A_PART` at the first blob that only others hold. Moving the log aside lifts only `refuse_if_behind`.

**Fix.** `key adopt` copies such a blob as damaged, and says how many there were. The refusal stays only for a start that finds a member's store with no seat and no log, which may be an accident.

**Test.** `adopt_refuses_one_members_data.py`
