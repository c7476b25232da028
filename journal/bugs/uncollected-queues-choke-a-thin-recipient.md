# Uncollected notes nearly stopped all mail to an office with a thin uplink

**Found by.** An independent tester (a model).

**How it showed.** With 300 queues uncollected and 56 kbit/s up, 2 MB had not come after 120 s, and read `recipient_unreachable` 93% of the time.

**Cause.** Every offer listed every queue, and every answer described each. The pacer held the next answer for so long that the sender took the office for absent.

**Fix.** Queues that only await collection are listed a page at a time, and a page follows the thinner uplink. An answer leaves out living queues of which there is nothing to say, and a frame that holds up the next says for how long.

**Tests.** `states/uncollected_channels_choke_thin_recipient.py`.
