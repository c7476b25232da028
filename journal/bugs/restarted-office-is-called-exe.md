# An office that is not root is called `exe` once it has started itself again

**Found by.** An independent tester (a model).

**Promise.** None in the guides. The code means to keep the name, for `ps`.

**How it shows.** After `member add`, the name of the office's process is `exe`, so whatever looks for it by name misses it. 0.6.0 keeps the name.

**Cause.** With core dumps forbidden, `/proc/self/comm` belongs to root. `take_over` in `crates/node/src/restart.rs` ignores that its write fails.

**Fix.** The name is set with `prctl`.

**Test.** `package/restarted_office_is_called_exe.py`.
