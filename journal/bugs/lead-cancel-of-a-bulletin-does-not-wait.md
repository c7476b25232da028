# `cancel` of a bulletin did not wait for its recipients' word

**Found by.** A lead of an independent tester (a model), from reading the code.

**How it showed.** It exited 5 at once, where the guide gives the recipients 3 s to confirm.

**Cause.** It printed the cancel's own answer.

**Fix.** It asks again for 3 s while any recipient is undecided.

**Test.** `cancel_of_a_bulletin_waits_for_its_recipients_word`.

**Cost.** Those 3 s, if one is away.
