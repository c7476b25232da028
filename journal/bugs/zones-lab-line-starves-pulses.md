# The lab's thin line between members starves their pulses

**Found by** an independent tester (a model).

**How it showed.** Six members with `member_mbit_s` = 2 were offered 2,000 messages of 4 KB in 10 s. The run ended only with its 120 s of draining, and 43 were read. Members took each other for silent 898 times.

**Cause.** Each connection booked up to 64 KiB of the line at once, which is 0.26 s at that rate, at both ends. A pulse waited behind that much of each busy connection.

**Fix.** A turn is a millisecond of the line, and at least a packet. The same workload then had all 2,000 read, with no silence, and a longest wait of 86 s. Each figure is one run.

**Not tried.** A real line with a deep queue could starve the pulses in the same way.

**Test.** `a_thin_line_passes_a_large_write_on_packet_by_packet`.
