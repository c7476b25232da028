# One resumed member set the whole office's clock back

**Found by.** An independent tester (a model), on real processes, with one member's clocks stopped for 20 s.

**How it showed.** For some seconds the healthy members dated mail 20 s in the past. Held mail then passed its deadline 20 s early, and some other mail 20 s late.

**Cause.** The member took up shards with its old network time, found the store's clock ahead, and set it back. When it heard the time, its step moved deadlines that had been right, and not the sealed ones.

**Fix.** A member sets the store's clock back only once a relay has borne out its own time, in answer to a ping that left after it saw the difference.

**Test.** The simulator's `a_member_that_has_yet_to_hear_of_a_step_in_network_time_does_not_set_the_clock_back`, which failed before. The tester's script passes too. It patches the
vDSO and times deadlines, so it is not kept.

**Cost.** Members follow a true step back in network time a few seconds later.

**What is left.** A relay agrees if it is within 5 s, so a shorter pause can still do it, by that much. So can a jammer that guesses the length of the pause.

**Since then** that has gone too. `SetClock` never lowers the store's clock. Only a stamp does, whose answers all came after the reading that it began with, so a pause can only make it late.
`an_earlier_reading_of_network_time_does_not_set_the_clock_back` holds the first part, and needed no fix.
