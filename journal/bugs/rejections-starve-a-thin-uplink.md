# Rejections starve the mail of a thin uplink

**Found by.** An independent tester (a model).

**Promise.** Rejecting a backlog stops no other mail (CHANGELOG.md).

**How it shows.** At 128 kbit/s a reader rejects one form a second. A report of 40 KB had not arrived after 149 s. It arrives within seconds if the reader collects, and under 0.6.

**Cause.** It came with bd698029. A note is urgent and costs about 32 KB on 48 relays. A direct one is not paced: the next is made as soon as the last has arrived.

**Fix.** After a direct note the next waits ten times as long as the uplink needs for one: 20 s at 128 kbit/s. What is rejected meanwhile joins it. A backlog's full notes do not wait.

**Test.** `sending/rejections_starve_a_thin_uplink.py`.
