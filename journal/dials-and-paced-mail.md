# Dials beside mail that a grant paces

**Problem.** In the simulator, an urgent note took 4.05 s on a link of 256 kbit/s just after a restart, against a limit of 4 s and 1.5 s otherwise
(`an_urgent_note_passes_fifty_large_files_also_after_a_restart`). The trace showed every share waiting about 3.3 s below the office's pacer.

**Cause.** Handshakes were charged to the pacer only if it was busy at that instant. Shares that a grant paces leave gaps, so dials went uncharged beside them. By a rough sum
the office offered 30.6 s of bytes in 27.4 s, and at a declared rate such a queue never drains.

**Fix.** Dials are also charged for a second after the last share. The note takes 1.95 s. Charging every dial was rejected on paper: a start's dials would keep the pacer full,
and its first mail out.

**What remains.** On seeds 1 to 6 the first note took 1.95, 2.29, 5.20, 1.87, 3.92 and 2.30 s. Seed 3 has no standing queue. Its note is sent just as the links settle, and its
shares then wait in the sockets while later bulk shares pass them. The cause was not found. A guess: the pings of that moment.
