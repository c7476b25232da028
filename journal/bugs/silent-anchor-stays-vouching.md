# Offices go on counting on an anchor that is silently cut off, or hung

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** Relays "notice a stop at once, and a silent cut within five minutes". (docs/operations.md, `anchor_away`)

**Trigger.** An ordinary fault. All packets to and from the anchor are dropped. Pausing its process does the same.

**How it shows.** After 7 or 8 minutes a field office has `anchor_vouches: true`, its margin still includes the anchor, and `doctor` does not warn. 3 of 3 runs with the cut, and 1 of 1 with the pause. One run was left longer, and warned after 16 minutes. In the control the anchor is stopped, and the warning comes at once.

**Cause.** `has_anchor_at_hand` (crates/protocol/src/links/anchors.rs) trusts an open link, and `ask_anchor` sends no ping while a quorum stands. Only `Tcp::dial` (crates/node/src/net/tcp.rs) sets a keepalive, so a relay's accepted sockets have none.

**Fix.** The relays take turns to ping a quiet anchor, once in 8 s between them, and count it as away after 20 s. A relay whose neighbour has just begun to say so pings it too, so all soon know by their own pings.

First each relay pinged it after two quiet minutes. That took an idle anchor with 240 links to 1,690 bit/s, past a test's limit of 1,000.

**Tests.** `silent_anchor_stays_vouching.py` passed on the fix. It is replaced by `an_anchor_that_falls_silent_is_missed_within_five_minutes_and_counted_on_again`, in the simulator.
