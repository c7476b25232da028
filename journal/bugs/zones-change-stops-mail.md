# A change of zone stops mail while a zone is away

**Found by** an independent tester (a model).

**How it showed.** Five members stood in zones of two, two and one, and the first zone was away. `member zone` put the last member into the second zone, and succeeded. No send was accepted from then on, while `/healthz` answered 200 and `doctor` exited 0.

**Cause.** Two zones were left, and each body needs both.

**Fix.** The leader refuses a change that leaves those that run in too few zones.

**Test.** `members/change_stops_mail_while_a_zone_is_away.py`.
