# A restart during the last removal erases the sound database

**Found by** an independent tester (a model).

**Promise.** `docs/members.md`: a member with a damaged database "recovers by itself". One that is removed erases its copy once another "has found its own sound".

**How it shows.** The first of two members has a bad page, and is killed and started while the second is being removed. With a page of the history, it repairs its own database. In 4 of 10 runs that then passed the check, the second erased the sound one, and a block of settled messages gave 500. With a page of `ledgers` or `sent`, the member exits and advises `repair`, and the office stops. After `repair --lose-mail` the two databases differ, and it stays stopped. Version 0.6 erases the sound database too.

**Cause.** `Seat::after` clears `has_company` when the last companion begins to leave. That also decides whether a start repairs or copies, and whether `repair` leaves the mark `salvaged`. And the check passes a lost block of history unless another member says at that moment that it has it.

**Fix.** As the tester guessed. `Seat::knows_of_others` decides whether a start copies and whether `repair` marks. The question about a block of history now has three answers, and the check passes a lost block only once every leaver has said that it lacks it too. `has_company` still decides whether a start waits, since the leaver may be gone by then.

**Test.** `members/restart_in_a_removal_repairs_and_erases.py`, also with `--history`. CI runs only the first form.

**Cost.** A last member whose database is damaged, and that was killed just as the other left, needs `repair` where it would have repaired itself.
