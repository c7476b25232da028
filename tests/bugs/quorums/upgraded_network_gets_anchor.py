"""A network that 0.5 made, in which every operator has replaced a relay, is upgraded one node at a time. Its relays
take the first voters, the delegate names the anchor with no root, and mail then outlasts half of the operators.
"""

import signal
import time

from rig.mixed import Mixed
from rig.program import release
from rig.verdict import run


def test():
    net, operators = Mixed(release("0.5")), [f"op{number}" for number in range(8)]
    net.found(operators, 3)
    for name in operators:
        net.relays[name][0] = f"{name}-new"
        net.cli("operator", "replace", "--dir", name, 0, "--relay-dir", f"{name}-new", "--address", net.address())
        net.cli("roster", "update", "--dir", "delegate", name)
    for folder in ("HQ", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    net.upgrade("delegate", *net.all_relays(), "HQ", "Goma")
    if not net.arrives("Goma", "HQ", 90):
        return "no mail moves after the upgrade"
    if "Published through" not in net.name_anchor("HQ", "--office", "HQ").out:
        return "the anchor was not published"
    net.on_duty("HQ")
    for relay in net.all_relays()[12:]:
        net.stop(relay, signal.SIGKILL)
    time.sleep(40)
    if not net.arrives("Goma", "HQ", 60):
        return "the anchor carries no mail"


run(test)
