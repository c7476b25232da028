# A closing that crosses a revocation stops all mail

Foreseen when [holders began to refuse closings](../closings-give-nothing-back.md), and first shown in the simulator.

**How it shows.** The old key's revocation reaches about half of the relays before an office's closing, and the others after it. With no anchor in reach, all mail waits until `take-over`.

**Cause.** Each half refuses the other's statement, and neither has a quorum.

**Fix.** A relay's pong says that it refuses a closing. A node that has the closing gives it up for that revocation, once it has been unconfirmed for 12 s, and the refusers either leave the others no quorum or more than the
jammers among them are confirmed. A closing that a quorum of honest relays holds meets neither condition, so it still ends the old key's power, also in an outage.

| design | verdict |
| --- | --- |
| Only the new key closes | Not built. It widens the time in which a retired key can revoke. |
| Any seven holders reopen it | Not built. One operator that missed the rotation has seven, and `retired_key_revokes` forbids that. |
| Holders count the others' word, and whoever is then unconfirmed follows them | Not built. An outage would make one operator's word decide. |

**Cost.** The revocation wins, though it may be a thief's. `take-over --bring-back` undoes that. One office is then stopped, where all were.

**A bug behind it.** On real processes `--bring-back` then failed. An office's note of what it had seen published dated from the closed handover, and so seemed to cover all that the old key had ever signed.
It now covers only the key that was in force. By the code, a reopening by `attest-stopped` had the same fault.

**Tests.** `rotations/crossed_closing_stops_all_mail.py`, `a_closing_that_half_of_the_relays_refuse_stops_no_mail`, `a_retired_key_gets_past_no_closing_that_a_quorum_holds`

## The pause was too short

An answer of the anchor confirms a relay for 30 s. So if the anchor and half of the operators went together, refusers could stay confirmed for 12 s longer than a relay that had the closing, which then gave it up, and a second followed.
The last test above met that once relays' starts took a little longer: most then asked the anchor, and one did not. It failed with each of a dozen timings. Where only confirmed refusers are the ground, the pause is now 34 s, which outlasts that answer and a round of pings.
Where they leave no quorum it stays 12 s. With 34 s there too, a split through every operator took over two minutes to heal, since relays give way in turn.

## No pause was enough

An independent tester (a model) cut three of the four refusing operators and one other, 2 to 10 s after the crossing. Up to 68 of 74 nodes then took the retired key's revocation, past a closing that a quorum held.
Refusers are still confirmed for some seconds after the crossing. Those that the outage took never said otherwise, and their last words counted for 60 s.

What matters is when the refusers were asked, and not how long the node has waited. So their word now counts only if it was asked for 30 s or more after they first blocked the node. That replaces the pause of 34 s, and covers the anchor's last answer too.

**Test.** `the_last_words_of_refusers_that_an_outage_took_undo_no_closing_that_a_quorum_holds`
