# A jammer is not named if its senders' links last under 34 s

**Found by.** An independent tester (a model), after 0.7.0.

**Promise.** "While mail flows, a jammer becomes a suspect within five minutes" (docs/jammers.md). This kind is not among its exceptions.

**How it shows.** A relay passes the trials, and drops every share of three senders, which restart 20 s after each message. After 330 s it has over 30 missing shares, and is no suspect. Before [the queries](../queries-of-waybills.md) it was named in under four minutes. A jammer that closes those links itself escapes too.

**Cause.** A missing share counts only if its sender vouches for the same link 34 s later (`take_answers` in crates/protocol/src/jamming/queries.rs). The waybill needed that link for only 10 s.

**Fix.** The recipient asks as soon as the waybill comes, and keeps the answer until it judges. So the link must last 14 s.

**Cost.** A doubted relay is also asked about for a share that is only late.

**Second fix.** A jammer that closed the links sooner still escaped. A sender now remembers for ten minutes each relay whose link ended before a waybill or an answer. It pings that relay right behind each sampled share, and the pong
stands whatever becomes of the link (`a_jammer_that_closes_its_senders_links_within_seconds_is_named`). Calm links cost nothing more.

**What is left, and must be.** A jammer that ends the link at the first share, with no pong. Every office sees the same if the relay is honest, and a middlebox near its senders kills links at their first large packet.
That relay must not be named (`a_relay_whose_senders_links_die_at_the_first_share_is_not_named`).

An independent tester (a model) tried to refute this: it holds. A ping of a share's size, or a pong before the share, does not help, since a jammer can treat each frame as that middlebox would.
On real processes, five honest relays stayed unnamed for 280 s while links were reset at either end, went silent, or died at each large packet. Not tried: a link with a backlog, where the ping has a queue of its own and might pass the share.

**Test.** `jammers/short_links_hide_a_jammer.py`
