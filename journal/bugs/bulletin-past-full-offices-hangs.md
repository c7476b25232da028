# A bulletin that must leave many offices out runs for minutes, writes tens of gigabytes, and stops other sends

**Fixed.** Found by an independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "`left_out` names the offices for which the outbox holds all that it may", and the API's limits "keep one client from holding up another" (docs/api.md).

**Trigger.** Plain use at the brief's size. 3,000 offices are away, and each is at a limit for one recipient: `outbox_mb_per_recipient`, or the default 100 channels. A bulletin of 8 MiB is sent at an office of three members.

**How it shows.** No answer in 90 s. The members wrote 52 and 62 GiB in that time, to files and sockets, and another client's urgent 2 MiB got 503 after 15 s (2 of 2). With default settings and 100 earlier bulletins on channels of their own, it had passed under 1,000 of the 3,000 offices after 200 s. It goes on after its client has left. Control, with room: 202 at once.

**Cause.** `accept_where_room` in `crates/api/src/outbox/bulletins.rs` drops one recipient for each refusal and then tries the whole command again. Each try stores the body at its holders and logs all drafts that are left. It keeps 8 MiB of the 9 MiB for large bodies meanwhile, and a keyed one also keeps the lock of all keyed bulletins. The page's bulletins use the same loop.

**Fix.** One refusal names every recipient that has no room, so a bulletin takes two tries however many it leaves out.

**Test.** `bulletin_past_full_offices_hangs.py`
