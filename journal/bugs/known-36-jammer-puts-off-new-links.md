# One late jammer puts off new links to its operator's other relays

**Found by.** A reading of the design. A scenario confirmed it.

**How it showed.** The links to three relays of one operator were swallowed, and the fourth relay answered 0.75 s late. The three came back after 48 s, where they take one without it.

**Cause.** [Probation](../late-relays.md) is by operator. A late relay takes with it the links that were given up with no ping of their own, and those are not dialled again
while it goes on speaking.

**Fix.** An operator counts as overloaded only if over a third of its links have spoken late, or more than there are jammers. Short of that, a late link is on probation by itself, and the silent ones are pinged and dialled as usual.

**Test.** `a_late_jammer_puts_off_no_new_link_to_its_operators_other_relays`, which was marked as failing. The simulator's roll calls on shared processors still pass.

**Cost.** A machine that is really full is pinged on its other links until that many have answered late. It was not measured. Jammers that hold over a third of one operator's relays can still put off the rest, which is less than the
loss of that operator.

## A jammer ignores a mute on its own link

**How it shows.** A relay writes junk to an office at five times its downlink of 400 kbit/s, and other mail waits for as long as that goes on.

**Test.** The simulator's `a_jammer_that_ignores_a_mute_does_not_bury_a_thin_line`.

**Why it stayed open.** The office could shut the relay out, as it does one that floods it with answers. But an honest relay also delivers muted frames: those that were queued, which on such a link takes tens of seconds, and those whose
mute it has forgotten from a full table, which a stolen office can bring about. Shutting those out would hand the thief the office's links. And the jammer knows the office's address, so it can fill the line with no link at all.

**Fix.** An office with a thin downlink shuts a relay out for a minute once that has delivered two seconds of junk, and at least 192 KiB, after a mute. An honest relay with so much junk queued is of no use either, and closing
its link empties that queue. No more are shut out at once than there are jammers. **Cost.** A thief can thus silence six honest relays of a thin office. Packets that come by no link are still beyond it.
`a_thiefs_flood_has_no_honest_relay_shut_out` shows that cost, and is expected to fail. No fix was attempted.
