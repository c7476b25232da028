"""Goma is paused, as a laptop that sleeps. Beni is enrolled, has a note held for Goma, and is switched off.
Goma wakes and takes the parcel before its roster has Beni. It drops the note with no warning, and the mailbox
erases it. Control: Goma is stopped and started instead, and then opens nothing until its roster is confirmed.
"""

import time
from signal import SIGCONT, SIGSTOP

from rig.deployment import Deployment, inbox, state
from rig.node import configure
from rig.proxy import far_proxy
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.cli("delegate", "mailbox", "--dir", "delegate", "HQ", "--for-all")
    configure("Goma", 'mailbox = "HQ"', far_proxy(7599, 0.02))
    net.run("HQ", "Goma")
    # The roster can win the race, so there are up to three new offices.
    for sender in ("Beni", "Uvira", "Kindu"):
        net.stop("Goma") if CONTROL else net.processes["Goma"].send_signal(SIGSTOP)
        net.enrol(sender, "--office", "HQ")
        net.start(sender)
        net.ready(sender)
        id = net.send(sender, "Goma", b"first report")
        until(lambda sender=sender, id=id: state(sender, id)[0] == "held", 60, "the note is not held")
        # Its first inquiry follows.
        time.sleep(2)
        net.stop(sender)
        net.start("Goma") if CONTROL else net.processes["Goma"].send_signal(SIGCONT)
        if not within(lambda id=id: any(entry["id"] == id for entry in inbox("Goma")), 20):
            need(net.office_in("Goma", sender), "Goma has yet to hear of the new office")
            left = net.status("HQ")["store"]["outbox_bytes"]
            need(left < 1120, "the mailbox may still have the parcel, whose capsule alone has so many bytes")
            return f"the held mail is thrown away: neither Goma nor its mailbox has {sender}'s note"


run(test)
