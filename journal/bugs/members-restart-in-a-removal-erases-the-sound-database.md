# A restart during the last removal erases the sound database

**Found by** an independent tester (a model). It is open.

**Promise.** `docs/members.md`: a member with a damaged database "recovers by itself". One that is removed erases its copy once another "has found its own sound".

**How it shows.** The first of two members has a bad page, and is killed and started while the second is being removed. With a page of the history, it repairs its own database. In 4 of 10 runs that then passed the check, the second erased the sound one, and a block of settled messages gave 500. With a page of `ledgers` or `sent`, the member exits and advises `repair`, and the office stops. After `repair --lose-mail` the two databases differ, and it stays stopped. Version 0.6 erases the sound database too.

**Cause.** `Seat::after` clears `has_company` when the last companion begins to leave. That also decides whether a start repairs or copies, and whether `repair` leaves the mark `salvaged`. And the check passes a lost block of history unless another member says at that moment that it has it.

**A fix to try.** Decide those two by whether `member.toml` lists any other member, leaving or not. Pass a lost block only once the leaver has answered that it lacks it too.

**Test.** `members/restart_in_a_removal_repairs_and_erases.py`, also with `--history`.
