# A founder's whole old folder serves alone

**Found by.** The group's simulator, before 0.4.0. An independent tester (a model) showed it on real processes, and that it went on after the others were back.

**How it showed.** A member's folder, `member.toml` included, was put back to when the office had one member, while the others were down. It served
old data and accepted mail. The others then could not serve, and each side lacked the other's mail.

**Cause.** Nothing in that folder tells it from an office that really has one member. Once it ran, its new incarnation outranked the others'.

**Fix.** In part, twice. A lone member that is called by a member it never added exits. And relays now remember
each office's last start: a lone member accepts nothing until they have answered, and stops if it has missed one. It marks its `data`, since
a service manager would start it again and the relays would by then have seen its start. An office that really has one member goes on once the mark is deleted.

**Weighed.** A record in the roster that the office has members. It would also catch a copy that was made while the office's last start ran, and
would outlive a restart of all relays. It was not built: the relays' word was there already, and needs no change to what an office signs.

**What is left.** Those two cases, which that record could fix. A folder from before `member add` is a plain office's, and is treated as any that was
rolled back. 

**What we got wrong.** We claimed that a folder which reaches nobody has no fix, since a lone office whose link is down must accept mail. The brief lets it refuse. A lone member now answers 503 until the relays have spoken.

**Test.** `tests/bugs/members/k3_old_founder_serves_alone.py`, and `a_founder_that_serves_alone_on_an_old_folder_stops_when_the_others_call_and_leaves_them_their_mail`.
`k3_old_founder_serves_offline.py` has the relays out of reach.

**Cost.** After a snapshot rolls back an office that has shrunk to one member, somebody must delete a file. After a start it accepts no mail until it has reached the relays.
