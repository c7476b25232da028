# A removal counts on a member that does not serve

**Fixed.** Found by an independent tester (a model).

**Promise.** "`zone`, `tolerate` and `remove` are refused if too few members would then be running, with room, for each message's copies", and the office goes on past a hung disk (docs/members.md).

**Trigger.** One of three members has a hung disk, and `member list` shows that it does not serve. Another is removed.

**How it shows.** The command exits 1 with "no leader confirmed the change", but the member reads "being removed". No mail moves from then on, and no command takes a removal back. With that member killed instead, mail goes on.

**Cause.** `why_mail_would_stop` and `object_to_removal` (crates/group/src/member/reconfigure.rs) count every member that answers pulses. By the code, so they do one whose database is damaged, and also for `zone` and `tolerate`.

**Fix.** The check also counts only members that are in the view, and then only those of them that hear each other. By the code, removing the one member that two others could both reach had the same end. The older counts stay: a change is let through if mail has stopped already, and by the view alone that would be so after every restart.

**Test.** `removal_counts_on_a_hung_member.py`

**Cost.** Such a change is also refused while the member that it needs is only catching up. `remove` tries again by itself for a while.
