# Two members refused a send for damaged rows, and a replay accepted it

**Found by.** The developers (models), who looked for [this mistake](lead-two-refuse-and-the-third-accepts.md) elsewhere.

**How it showed.** One send met damage at two of three members while the third was paused. They refused it, and accepted another. One of the two then went back to a snapshot from before its damage. It and the third accepted the
refused send and outvoted the survivor, so the other send's id named the wrong message. The damage was planted with a trigger.

**Cause.** A row that failed its checksum was an outcome at once, and a majority confirmed it, though a voter existed that would come to another.

**Fix.** Such damage goes the way of a bad page, with no wait of 20 s. The member applies nothing of the batch. It copies a voter that has gone on, and refuses only once every voter has met damage.

**Test.** `tests/bugs/damage/two_damaged_rows_and_an_old_disk.py` failed on the code before. It used to need the 500 for its set-up, and now checks whatever the two answer.

**Cost.** Damage that all share, or a fault in our own code that looks like it, stops an office that has a voter down, until that one is back or replaced (`shared_damage_waits_for_dead_member.py`, expected to fail). With all running, the first such refusal waits a second or two.

**Our fix first stopped an office for good.** An independent tester (a model) started the third member on an empty disk. It waited for a snapshot, which the two give only once they have gone on. A voter that needs a snapshot now
holds up no refusal, since it will copy the outcome. The same goes for a bad page. `damaged_row_waits_for_empty_member.py` failed on the code between.

**And it made one flipped bit and one crash a stop.** We had taken damage that all share to need a fault at each. The same tester showed that a snapshot passes on a damaged row of keys, as it does a block of history. While a member is away,
a send now reads its keys first, and gets 503 without reaching the log. `one_bad_key_row_stops_three.py` failed on the code between. We first answered 500, which a further tester (a model) showed to be untrue where one member alone has the damage: `own_bad_key_refuses_repeat.py`. A repeat of such a key in the second before a member is missed still makes the office wait for that member.
That stop came with our fix, and is open: `prompt_repeat_stops_three.py` is expected to fail at times. To try: read the key at every office of members. We keep the fix, since the old bug gave a wrong answer, and this one ends when the member is back or replaced.

**Not covered.** A member says that it has met damage until it restarts or takes a snapshot, and not at which entry. So once all three have met some, two can refuse what a third that answers and lags would accept. That takes damage at every member, and then an old disk: `three_damaged_and_an_old_disk.py` is expected to fail at times.
By reading, a third that lacked its disk can do the same until it has copied the refusal.

**Weighed.** A member could refuse to give way to one that differs from what it has matched. It forgets that at a restart, and the two others would go on without it. To agree on each damaged entry would stall the office for a round of pulses at every refusal.
