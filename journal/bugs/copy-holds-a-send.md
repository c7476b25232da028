# A send to a copy that has stood down gets no answer for 20 s

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Trigger.** A copy of a running office starts on another machine, and gets a send at once.

**How it shows.** Its log says `standing_down` within 20 ms, and the 503 comes after 20 s. 2 of 2 runs. The cause was not traced.

**Test.** `copy_holds_a_send.py`

**Fix.** `Office::awaits_epoch` is false while the office stands down, so a send that is waiting gets its 503 at once. A copy's store needs a new epoch, which it cannot claim while it stands down, so the send had waited out all the patience for that claim.
