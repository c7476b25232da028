# Under the package, a crash wrote a locked key to the disk

**Found by.** An independent tester (a model), on real processes.

**How it showed.** With Debian's `systemd-coredump`, an abort left a dump with the key, despite `LimitCORE=0`.

**Cause.** The kernel leaves that limit to the helper, and Debian passes the helper a constant.

**Fix.** [The same as for an office that is run by hand](core-dump-has-the-locked-key.md).

**Test.** `by_hand/crash_writes_a_locked_key_to_disk`, which boots Debian's kernel in QEMU and so is not in CI.
