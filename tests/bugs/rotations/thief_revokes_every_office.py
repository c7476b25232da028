"""A thief with the delegate's key revokes every office, one after the other. The agency disowns the key as
docs/deployment.md says. That must end the theft, though no relay listens to any office. Control: the thief spares
Bunia.
"""

import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, until, within


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west"))
    offices = "HQ", "Goma", "Bunia"
    for folder in offices:
        net.enrol(folder)
    net.run(*offices)
    net.cli("roster", "export", "--dir", "HQ", "good.roster")
    net.enrol("Thief")
    net.start("Thief")
    net.ready("Thief")
    victims = offices[:2] if CONTROL else offices
    for name in victims:
        net.cli("delegate", "revoke", "--dir", "delegate", name, "--office", "Thief")
        time.sleep(1)
    net.cli("delegate", "enrol", "--dir", "delegate", "Spare", "--key", net.init_office("Spare"), "--office", "Thief")
    until(lambda: net.status(victims[-1])["refused"], 60, "the last victim was not turned away", 0.5)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    back = [word for name in victims for word in ("--bring-back", name)]
    said = net.rotate("change.roster", "--stolen-since", "good.roster", *back).out
    net.cli("roster", "update", "--dir", "Bunia", "change.roster", show=True, timeout=200)

    def through_relay(source):
        net.stop("north-r0")
        net.cli("roster", "update", "--dir", "north-r0", source, show=True)
        net.start("north-r0")

    if not CONTROL:
        if "Published through" in said and net.json("roster", "show", "south-r0")["charter"] == 1:
            return "an office whose key is void called the rotation published"
        through_relay("change.roster")
    if not within(lambda: net.office_in("south-r0", "Thief") is None, 60, 1):
        return "the relays keep the thief's list"
    if not within(lambda: net.status("HQ")["can_send"], 150, 1):
        return "an office that was brought back stays out"
    net.send("HQ", "Goma", b"again")
    if not within(lambda: net.recv("Goma"), 150, 1):
        return "the offices that were brought back move no mail"


run(test)
