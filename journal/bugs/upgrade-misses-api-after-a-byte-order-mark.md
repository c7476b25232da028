# The package's upgrade stops an office whose settings begin with a byte order mark

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** The socket unit must match `api`, and "Installing the package sees to that for the offices that exist" (docs/operations.md).

**Trigger.** Plain use, but rare. An editor saved `settings.toml` with a byte order mark, which 0.5 and 0.6 accept. `api` is the file's first line, and is not the default.

**How it shows.** `dpkg` exits 0. The office then fails every 5 s: "`api` in the settings is 0.0.0.0:7480, but the socket unit holds 127.0.0.1:7480". That message names the cure. 3 of 3 runs. Control (no mark) passes.

**Cause.** The `sed` in `packaging/debian/postinst` wants `api` at the start of a line.

**Fix.** `postinst` strips the mark.

**Test.** `upgrade_misses_api_after_a_byte_order_mark.py`.
