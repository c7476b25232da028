# One late jammer puts off new links to its operator's other relays

**Found by.** A reading of the design. A scenario confirmed it.

**How it showed.** The links to three relays of one operator were swallowed, and the fourth relay answered 0.75 s late. The three came back after 48 s, where they take one without it.

**Cause.** [Probation](../late-relays.md) is by operator. A late relay takes with it the links that were given up with no ping of their own, and those are not dialled again
while it goes on speaking.

**Test.** `a_late_jammer_puts_off_no_new_link_to_its_operators_other_relays`, which is expected to fail.

**Why it is open.** No fix was tried. Dialling those links sooner would load the very machine that probation lets drain, and only a measurement can weigh that. Mail goes on over
the other operators meanwhile. That a jammer can ignore a mute on its own link has no test: only closing that link could stop it, and [it is dialled again](../floods.md#what-remains).
