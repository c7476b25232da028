# Takes minutes.
"""HQ's side of a cut has two operators of five, so its mail waits. The root removes the three that it cannot reach. HQ
must refuse that. Once those relays are stopped, the flag and the delegate's word let its mail move again.
Control: nothing is cut off, so HQ takes the removal at once.
"""

import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, run, until, within


def test():
    net, there, far = Deployment(), island(), ("east", "west", "centre")
    net.found(("north", "south", *far), host=lambda name: "10.9.0.2" if name in far else "10.9.0.1")
    far_relays = [relay for name in far for relay in net.relays[name]]
    net.prefix = dict.fromkeys(far_relays, there)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    if not CONTROL:
        sh("ip", "link", "set", "v0", "down")
        # While the near relays notice the cut, HQ is confirmed on and off. Their word lasts 60 s.
        time.sleep(65)
        until(lambda: not net.status("HQ")["rules_confirmed"], 120, "HQ is still confirmed", 0.5)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    for name in far:
        net.cli("network", "remove-operator", "change.roster", name)
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    update = "roster", "update", "--dir", "HQ", "change.roster"
    done = net.cli(*update, must=CONTROL, show=True)
    if not CONTROL:
        if "--removed-are-stopped" not in done.err:
            return "an office with no quorum took the removal of operators that still run"
        for relay in far_relays:
            net.stop(relay)
        net.cli(*update, "--removed-are-stopped", show=True)
        net.cli("delegate", "attest-stopped", "--dir", "delegate", "--office", "HQ", show=True, timeout=200)
    net.send("HQ", "Goma", b"secret")
    if not within(lambda: net.recv("Goma"), 120, 0.5):
        return "mail does not move after the removal"


run(test)
