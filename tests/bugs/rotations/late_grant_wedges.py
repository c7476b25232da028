"""During a split, the old delegate key enrols an office on one side, and the rotation is handed in on the other. The
split heals. Control: the old key signs nothing. With --full: 12 operators, 5 of them cut off, and the default policy.
"""

import sys
import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, run, say, until, within


def test():
    net, there, full = Deployment(), island(), "--full" in sys.argv
    operators = [f"op{number}" for number in range(12 if full else 4)]
    far = operators[: 5 if full else 2]
    net.found(operators, 4 if full else 6, None if full else (2, 1), lambda op: "10.9.0.2" if op in far else "10.9.0.1")
    for folder in ("Goma", *(relay for operator in far for relay in net.relays[operator])):
        net.prefix[folder] = there
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    time.sleep(3)
    sh("ip", "link", "set", "v0", "down")
    if not CONTROL:
        key = net.init_office("Juba")
        net.cli("delegate", "enrol", "--dir", "delegate", "Juba", "--key", key, "--office", "Goma", show=True)
    net.rotate("change.roster")
    sh("ip", "link", "set", "v0", "up")

    def moves(seconds):
        id = net.send("HQ", "Bunia", b"x")
        is_delivered = within(lambda: net.message("HQ", id)["state"] == "delivered", seconds, 1)
        it = net.message("HQ", id)
        say(
            it["state"],
            it["reason"],
            {o: [net.status(o)[k] for k in ("rules_confirmed", "links_up")] for o in ("HQ", "Bunia", "Goma")},
        )
        return is_delivered

    def reissue(office):
        terms = "reissue", "--adopt-all", "--dir", "new-delegate", "--office", office
        net.cli("delegate", *terms, must=False, show=True, timeout=200)

    until(lambda: net.status("HQ")["links_up"] == len(net.all_relays()), 90, "the cut did not heal", 1)
    time.sleep(40)
    before = moves(45)
    reissue("HQ")
    after = moves(45)
    if not after:
        net.cli("doctor", "--dir", "HQ", must=False, show=True)
        reissue("Goma")
        say("after a reissue through an office of the far side:", moves(30))
    if not before or not after:
        return f"with every link up again, mail moves before the reissue: {bool(before)}, after it: {bool(after)}"


run(test)
