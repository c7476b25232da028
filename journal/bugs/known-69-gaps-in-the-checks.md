# The checks of 0.4.0 had gaps

**Found by.** The project's own account of that release.

**How it showed.** The outside check never saw a power cut, a damaged disk, a thin link or a lying mailbox, and many tests had not been run on the code
before their fix.

**Fix.** In part. The scripts in `tests/bugs` have power cuts, damaged and full disks, cuts and wrong clocks, on real processes, and most were seen to
fail first. Independent testers (models) checked records of their own under those faults.

**What is left.** CI still runs only four outside runs of 30 s and 48 wide seeds, and no fuzzing of 0.5 is recorded. Thin links and lying mailboxes
are tested mostly in the simulator.
