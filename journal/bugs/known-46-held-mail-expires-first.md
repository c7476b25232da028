# Held mail expires at its mailbox while both offices are away

**Found by.** The project's own documents. A script repeats it on real processes.

**How it showed.** Mail with a deadline of 90 days is held, and neither office comes for 32. The recipient finds nothing. The sender still has the
mail, and hands it over again.

**Test.** `tests/bugs/known/held_mail_expires_first.py` is expected to fail.

**Why it is open.** Two fixes were tried on paper. Keeping each parcel until its own deadline fails, since a parcel is refused once an earlier one of
its channel, with a shorter deadline, has been erased. Keeping all parcels for the longest deadline fills an absent office's quota with expired mail,
which it must then download, and keeps sealed copies for a thief of its key. A real fix has the mailbox keep a tombstone in place of each expired
parcel, which it cannot make, since it cannot seal in the sender's name. The sender could leave one with each parcel.

**Promise against promise.** On the day that the script's recipient comes, the only copies are the sender's, which is off, and the mailbox's. So every fix, that one too, keeps a parcel past 30 days.
The manual promises that it is erased by then. That bounds what a thief of the recipient's key can read at a mailbox, and how long an absent office fills its quota, and deadlines go up to ten years.
The bug breaks none of the five promises: the sender keeps the mail, hands it over again, and reports its fate.

**What to do.** Have the sender online once in every 20 days, or both offices together once.
