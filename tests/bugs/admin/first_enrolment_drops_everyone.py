"""The delegate's key is rotated on the root's own copy of the charter, which lists no office. The new key enrols an
office with `--office HQ`. It is not told to reissue first, and that one enrolment drops every other office from every
node. Control: the rotation is drafted on an export. With --operator: the same for `operator add`.
"""

import sys
import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, run, say


def test():
    net, is_operator = Deployment(), "--operator" in sys.argv
    net.found()
    offices = "HQ", "Bunia", "Goma"
    for folder in offices:
        net.enrol(folder)
    net.run(*offices)
    if CONTROL:
        net.cli("roster", "export", "--dir", "HQ", "net.roster")
    key = net.key("key", "new", "--dir", "new")
    draft = (
        ("change-operator", "net.roster", "north", "--slots", 7) if is_operator else ("rotate-delegate", "net.roster")
    )
    net.cli("network", *draft, "--key", key, show=True)
    net.cli("network", "sign", "net.roster", "--dir", "root", "--yes", show=True)
    net.cli("roster", "update", "--dir", "HQ", "net.roster", show=True)
    net.cli("roster", "update", "--dir", "new", "net.roster", show=True)
    if is_operator:
        change = "operator", "add", "--relay-dir", "fresh", "--address", net.address()
    else:
        change = "delegate", "enrol", "Juba", "--key", net.init_office("Juba")
    net.cli(*change, "--dir", "new", "--office", "HQ", must=False, show=True)
    time.sleep(10)
    roster = net.json("roster", "show", "south-r0")
    names = [office["name"] for office in roster["offices"]]
    say(names, len(roster["relays"]), "relays; links:", {it: net.status(it).get("links_up") for it in offices})
    net.cli("send", "--dir", "Bunia", "--to", "Goma", "--wait", "--timeout", "10s", given=b"x", must=False, show=True)
    if "Goma" not in names or len(roster["relays"]) < 18:
        return f"one addition left the network with the offices {names} and {len(roster['relays'])} of 18 relays"


run(test)
