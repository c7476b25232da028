# A busy machine passed for a thin link

**Found by.** CI, where the staff page's letter of 9 MB [failed 4 runs of 14](../quick-ci.md) on a starved machine.

**How it showed.** The file had not arrived after 60 s. Neither the page nor its proxies had a part in it. With eight networks and 20 busy loops on one core, a plain send of 9 MB took 8 to 13 s in 19 runs, and 22 to 49 s in five.

**Cause.** In those five, and only there, the recipient's handshakes had been slow, so its downlink began at 4 to 11 Mbit/s. That alone passes in a few rounds. But under 50 Mbit/s a pong that is 30 ms late means congestion,
and the machine made pongs 20 to 60 ms late. One such round marked the rate as too much, and the rate then crept towards that mark: in the worst run it was still 10 Mbit/s after 45 s. Over 48 relays the file is about 40 MB of shares.

**Fix.** The office notes how late its own timers run. For 10 s it allows pongs four times that, up to the 120 ms that a fast link has anyway.

Twelve runs of each option, side by side on the same starved cores, with the handshakes' estimate forced to 1,700 kbit/s:

| option | seconds | median |
| --- | --- | --- |
| As it was | 29 to 55 | 40 |
| The pacers make up the time of a late turn. This was our first guess at the cause. | 23 to 39 | 30 |
| **Late timers widen the tolerance** | 23 to 32 | 26 |
| Both | 19 to 27 | 24 |

Making up time was left out: it adds little, and would send bursts into short queues. An average of the lateness, in place of its worst, stayed near 30 ms and did not stop the false verdicts.

**Test.** `a_busy_machine_is_not_taken_for_a_thin_link`, where the model's downlink was used to 14% before. The browser test is unchanged.

**Cost.** On a busy machine, and for 10 s after a pause or a sleep, an office may keep 120 ms in its link's queue in place of 30. A modem that holds less then loses packets. We did not measure that on real packets.

**What is left.** A slow start still takes over twice the 10 s of one that has no rate, and a stall of over 120 ms still lowers the rate.
We never saw the file itself take 60 s. Of three rounds of eight copies of the browser test on one shared core, one passed whole. In two, Chromium could not load the page within 60 s, before any mail was sent, and so it went in a round with the old program.
