# Takes minutes.
"""A region is cut off, and each operator has a third of its relays there, which is enough for a safe plan. HQ publishes
a merger and a revocation. 70 s later no office in the region may send under the old rules, to the seized key.
Control: both are published before the cut. With --full: the default policy, and 12 operators of 15 relays.
"""

import itertools
import os
import sys
import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, say, within


def test():
    net, there, full = Deployment(), island(), "--full" in sys.argv
    operators = ["north", "south", "east", *(f"op{number}" for number in range(9 if full else 1))]
    hosts = itertools.cycle(("10.9.0.2", "10.9.0.1", "10.9.0.1"))
    net.found(operators, 15 if full else 9, None if full else (2, 1), host=lambda _: next(hosts))
    net.prefix = dict.fromkeys(("Goma", "Bunia", *net.all_relays()[::3]), there)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    time.sleep(10)
    if not CONTROL:
        sh("ip", "link", "set", "v0", "down")
        time.sleep(40)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    for other in operators[1 : len(operators) // 2]:
        net.cli("network", "same-owner", "change.roster", "north", other)
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    merger = net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    revoke = net.cli("delegate", "revoke", "--dir", "delegate", "#1", "--office", "HQ", show=True)
    need("Published through" in merger.out and "Published through" in revoke.out, "not published")
    time.sleep(8)
    sh("ip", "link", "set", "v0", "down")
    time.sleep(62)
    say("rules_confirmed:", {it: net.status(it)["rules_confirmed"] for it in ("HQ", "Bunia")})
    secret = os.urandom(20000)
    net.send("Bunia", "Goma", secret)
    read = within(lambda: net.recv("Goma") == secret, 20, 0.5)
    net.cli("audit", "export", "--dir", "Bunia", "--out", "bunia.ledgers")
    audit = net.cli("audit", "check", "bunia.ledgers", "--roster", "change.roster", must=False, show=True)
    if read:
        return f'70 s after "Published", the seized office read new mail. BREACH in the audit: {"BREACH" in audit.out}'


run(test)
