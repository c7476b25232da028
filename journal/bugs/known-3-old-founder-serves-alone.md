# A founder's whole old folder served alone

**Found by.** The group's simulator, before 0.4.0. An independent tester (a model) showed it on real processes, and that it went on after the others were back.

**How it showed.** A member's folder, `member.toml` included, was put back to when the office had one member, while the others were down. It served
old data and accepted mail. The others then could not serve, and each side lacked the other's mail.

**Cause.** Nothing in that folder tells it from an office that really has one member. Once it ran, its new incarnation outranked the others'.

**Fix.** A lone member accepts no mail until relays have answered, and stops if any of these shows its folder to be old:

- A member that it never added calls it.
- The relays remember a later start.
- The roster has a later epoch, or the office's profile says that it has gained a member since. It holds the second lowest id among the members, since a folder that was alone cannot have known that one. This outlasts a restart of the relays, and covers a copy of the very last start.

It marks its `data`, since a service manager would start it again. An office that really has one member goes on once the mark is deleted: it then claims an epoch, which clears the profile.

**Growing with no link.** The relays then had no word of it, and the old folder served alone. Now an only voter sends no snapshot until more relays than there are jammers hold that word. Until then the new members have
nothing, and `member list` says that no failure can be spared. A folder that is put back meanwhile is a lone machine's rollback, and what it accepts afterwards is kept. A folder from before `member add` [stops on the same word](charters-3-plain-founder-serves-alone.md).

**Test.** `tests/bugs/members/k3_old_founder_serves_alone.py`, `k3_old_founder_serves_offline.py`, `k3_relays_forget_old_founder.py`, `k3_growth_never_published.py`, and
`a_founder_that_serves_alone_on_an_old_folder_stops_when_the_others_call_and_leaves_them_their_mail`.

**Cost.** After a start, a lone member answers sends with 503 until it has reached the relays. After a snapshot rolls one back, somebody must delete a file. An office of members signs one update of the roster, and another when one of its two oldest members is removed. The roster so shows that it has members. A snapshot waits 5 s for that word before it is refused. An office of one cannot grow with no link, and with one its first new member serves a second or two later.

**What we got wrong.** We claimed that a folder which reaches nobody has no fix, since a lone office whose link is down must accept mail. The brief lets it refuse. And our first record was signed by a member that had seen itself alone, which missed an `add` just after a start in 4 runs of 24.

**Weighed.** A new epoch at each growth needs no new field, but peers would warn that the store was replaced. A plain "has members" would stop an office that shrank and restarted before it could say so.

**Refusing mail until the growth is published would not end it**, by reading. The old folder would still serve alone, and what it accepted would still be lost when the others call. The word must reach the relays before another member counts. We thought that `member add`
would have to publish first, and be refused with no link. But a crash between the two would then stop an office that never grew.
