# A zone on disks from before the growth founds an office of its own

**Found by** an independent tester (a model).

**How it showed.** Three of five members returned with `data` from when they were all, and their line came late. They served alone, and 10 of 26 accepted messages never arrived. With the line back, no member served.

**Cause.** The old disks agreed on the old membership. The `peers` of `member.toml` were dialled, but only a lone member waited for them.

**Fix.** `member.toml` lists the members' ids, and a start at which most voters may have forgotten waits for each that no disk knows of. See [the decision](../old-disks.md).

**Test.** `members/zone_on_old_disks_forks_office.py`, `one_of_two_zones_on_old_disks_loses_mail.py`, `zone_on_old_disks_stops_office_with_no_cut.py` and `forgotten_member_can_be_given_up.py`, and `crates/group/src/sim/returns.rs`.
