# The node's tests ran out of open files

**Status:** fixed. It was the harness's bug.

**Found by.** A loop of the test programs, and the protocol's fixer.

**How it showed.** In two runs of two, `api` and `disk_faults` failed with "Too many open files", in other tests each time.

**Cause.** These tests run whole networks in one process, whose limit is 20,000 files. The harness allowed five at once, at 2,500
files each. Once each relay of a small network had a vote, 48 relays became a full mesh, with 4,512 sockets. One test of `crowding.rs`
opens 9,600 more, and a network gave its place back before its relays had closed theirs.

**Fix.** `Permit` counts files, of 16,000. A network asks for what a full mesh takes, and joins its relays before it gives that back.
The test of `crowding.rs` asks for its own.

**Test.** Both programs pass. `api` peaked at 12,297 files.

**Cost.** Three networks of 48 relays run at once, so the sweep of disk faults is slower.
