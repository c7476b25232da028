# `splitmesh up` picked ports that the kernel hands out

**Found by.** Known, and listed as open.

**How it showed.** Where `ip_local_port_range` starts below 32768, an outgoing connection took a stopped node's port, and the node could not
start again. One document said that this could not happen, and another that it could.

**Cause.** The range was assumed.

**Fix.** `up` reads the range, and takes its blocks from below and above it.

**Test.** `tests/bugs/operators/up_picks_ports_in_the_kernels_range.py`.

**Cost.** Where the range leaves no block from 10,240 up, `up` refuses to make a network, and names the setting to narrow.
