# `operator vacate 3` voided the relay named 4

**Found by.** An independent tester (a model), on real processes.

**How it showed.** An operator named its relays 1 to 6. The command took 3 for the slot, exited 0, and left the relay named 3 in force.

**Cause.** A number was preferred to a name. `replace` and the delegate's commands did the same.

**Fix.** A word that is one entry's number and another's name is refused, and the message says how to name each.

**Test.** `a_number_that_is_also_another_relays_or_offices_name_voids_neither`. The tester's script needs the ambiguity for its set-up, so it cannot
run any more.

**Cost.** A script that used such a number must write `'#3'`.

**Tried, and wrong guesses.** Refusing names that are numbers would not help the rosters that have them.
