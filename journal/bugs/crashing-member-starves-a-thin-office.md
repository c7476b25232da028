# A member that keeps crashing starves the large messages of a third of the offices

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** When "A member crashed, or is cut off", the office "Goes on" (docs/members.md). Accepted mail is delivered or reported failed.

**Trigger.** One ordinary fault. One of three members is killed every 15 s, and is started again a second later, as by a service manager. A field office with 1 Mbit/s sends 1 MB.

**How it shows.** 2 of 2 runs. After 135 s the message still reads `sending`. The field office has sent 17 MB. After each of nine restarts the conversation was back at the crashing member. Control (that member stays down): passes, in a run of 41 s with its set-up. It was known that a half-received message starts over, as a cost. Here it never ends, though two members are sound throughout.

**Cause.** `crates/node/src/member/readiness.rs`, `run`, asks for shards as soon as the member has links, with no probation. `ShardMap::spread_over` (`crates/protocol/src/shard_map.rs`) gives it the same shards each time. Each move drops what was half received.

**Fix.** The log keeps each member's probation. From its second short stay in a row it waits 2 s for shards, and then twice as long, up to twice its last stay. A planned stop clears that. [The decisions](../half-broken-members.md) say more.

**Test.** `crashing_member_starves_a_thin_office.py`. `it_grows_until_it_outlasts_the_stays_and_ends_with_a_long_one`.

**Cost.** The first five crashes or so still start the message over. The others carry the member's share meanwhile.
