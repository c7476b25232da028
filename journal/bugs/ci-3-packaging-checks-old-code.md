# The packaging check could install old code

**Status:** fixed. It was the check's bug.

**Found by.** A second run of `packaging/check` in one checkout.

**How it showed.** With a warm `target/install`, the check linked workspace crates that an earlier run had left there. So it could fail to build, or pass on old code.

**Cause.** Cargo names a workspace crate's build by its path within the workspace, which is the same in every run, and judges it by files' times.
`git archive` gives files the commit's time, and for the install from git, cargo rebuilt nothing at all.

**Fix.** The check first runs `cargo clean --release --workspace`. Dependencies stay built.

**Tried and failed.** `tar -m`, which gives the files the present time. That mends only the install from a path.

**Test.** None in CI, where the folder starts empty. It was shown on a workspace of two crates, with the check's commands and two commits.
After the second commit both installs printed the first one's constant, with `tar -m` one did, and with the fix neither.

**Cost.** A warm run builds the workspace's crates again, as it should have.
