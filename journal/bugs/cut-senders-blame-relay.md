# A failed path from a few offices to a relay makes that honest relay a suspect

**Found by.** An independent tester (a model) in 0.6.0, whose guides are quoted here.

**Promise.** "Act on the verdict: the counts are the offices' own word, and a bad link or a stolen office can raise them." Only "two stolen offices together can make an honest relay a suspect". (docs/jammers.md)

**Trigger.** An ordinary fault. Packets from two or three field offices to a few of 240 relays are dropped, while each office sends headquarters 200 KB every 10 s.

**How it shows.** After about 3 minutes `fleet --relays` names unchanged relays as suspects and advises a ban, and `splitmesh_fleet_suspect_relays`, which raises the alert, is above 0. The senders still counted most of the dead links as live. 3 of 3 runs. The control names none in 280 s.

**Cause.** `Dossier::spoils_mail` (crates/protocol/src/jamming/dossier.rs) takes `BAD_FOR`, 120 s, to be "longer than senders take to notice that their own links have failed". They take far longer. Spare shares hide the loss, and idle pings reach one link in 3 s, so 240 links take 12 minutes. `Samples::take_waybill` meanwhile lists the link as sound.

**Fix.** A missing share counts against a relay only once its sender has had a pong on that same link. The recipient [asks for that](../queries-of-waybills.md).

**Test.** `cut_senders_blame_relay.py` (about 200 s)
