# A jammer is not named if its senders' links last under 34 s

**Open.** Found by an independent tester (a model), after 0.7.0.

**Promise.** "While mail flows, a jammer becomes a suspect within five minutes" (docs/jammers.md). This kind is not among its exceptions.

**How it shows.** A relay passes the trials, and drops every share of three senders, which restart 20 s after each message. After 330 s it has over 30 missing shares, and is no suspect. Before [the queries](../queries-of-waybills.md) it was named in under four minutes. A jammer that closes those links itself escapes too.

**Cause.** A missing share counts only if its sender vouches for the same link 34 s later (`take_answers` in crates/protocol/src/jamming/queries.rs). The waybill needed that link for only 10 s.

**Fix to try.** Send the query when the waybill comes, and keep the answer for the judgement. Or list this exception.

**Test.** `jammers/short_links_hide_a_jammer.py`
