# A jammer is not named if its senders' links last under 34 s

**Found by.** An independent tester (a model), after 0.7.0.

**Promise.** "While mail flows, a jammer becomes a suspect within five minutes" (docs/jammers.md). This kind is not among its exceptions.

**How it shows.** A relay passes the trials, and drops every share of three senders, which restart 20 s after each message. After 330 s it has over 30 missing shares, and is no suspect. Before [the queries](../queries-of-waybills.md) it was named in under four minutes. A jammer that closes those links itself escapes too.

**Cause.** A missing share counts only if its sender vouches for the same link 34 s later (`take_answers` in crates/protocol/src/jamming/queries.rs). The waybill needed that link for only 10 s.

**Fix.** The recipient asks as soon as the waybill comes, and keeps the answer until it judges. So the link must last 14 s.

**Cost.** A doubted relay is also asked about for a share that is only late.

**What is left.** A jammer that closes its senders' links more often than that still escapes.

**Test.** `jammers/short_links_hide_a_jammer.py`
