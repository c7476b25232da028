# `replace` cannot be repeated when two members are replaced

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** That a member is dead "stands even if the command times out", and "Both can be repeated" (docs/members.md).

**Trigger.** Two faults, and then the program's own advice. Five members lose a zone of two, and a third reboots. `member list` advises `replace 4` and `replace 5`.

**How it shows.** 3 of 3 runs. `replace 4` times out, since the office also waits for 5. `replace 5` works. The repeat of `replace 4` exits 1 with "there is no member 4". That member is removed and has no successor. `member add` with the address and zone should mend it. Control (no reboot): passes.

**Cause.** `Checkpoint::last_removed` (`crates/group/src/agreed/checkpoint.rs`) keeps one member, and `Command::Zone` forgets the zones of all removed ones. `Survey::address_of` then knows neither.

**Fix.** The checkpoint keeps the address and zone of the last 16 members that were removed.

**Test.** `replace_of_two_cannot_be_repeated.py`.

**Cost.** A `replace` that was cut off under 0.6 cannot be repeated after the upgrade. `member add` finishes it.
