# An upgrade spent the room for new mail on parity

**Found by.** An independent tester (a model). `55cdf4f9` brought it.

**How it showed.** A plain office of 0.6 had 6,000 uncollected notes and 144 MiB free. After the upgrade it had 118 MiB, and mail to it waited as `recipient_full`. Of three members, two became short of disk, and none could be spared.

**Cause.** Parity doubles a short message. Older mail was given it until no new mail would fit.

**Fix.** A plain office leaves its inbox as much room as all the parity would take. A member takes such copies only while it has room for third copies.

**Test.** `upgrades/parity_takes_the_room_for_mail.py`

**Cost.** On a fuller disk, older mail stays without parity. For members that is from about half full.
