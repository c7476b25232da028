# Three members miss a jammer that one machine names

Found by an independent tester (a model), after 0.7.0.

**Promise.** "While mail flows, a jammer becomes a suspect within five minutes" (docs/jammers.md). This kind is not among its exceptions.

**How it shows.** A relay passes the trials, and drops every share of three senders. A headquarters of one machine names it in three minutes. One of three members has not after 330 s. With nine senders it does.

**Cause.** Each member has its own dossiers, of its own senders, and `spoils_mail` (crates/protocol/src/jamming/dossier.rs) needs two senders. [Another bug](members-convict-honest-relays.md) hid this, by convicting every doubted relay.

**Fix.** A finding names a sender whose mail alone would convict the relay. An office is a witness if its members name two different ones, so one stolen sender still frames nobody.

**Test.** `jammers/members_miss_a_jammer.py`
