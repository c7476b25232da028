"""A revocation signed just as the delegate's key is rotated reads "Published through the office", though every relay
refused it. No fault is injected. Control: the revocation comes 6 s before the charter.
"""

import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.found()
    others = ["Bunia", "Beni", "Uvira"]
    for folder in ("HQ", "Goma", *others):
        net.enrol(folder)
    net.run("HQ", "Goma", *others)
    time.sleep(8)
    new = net.key("key", "new", "--dir", "new-delegate")
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "rotate-delegate", "change.roster", "--key", new)
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    relays = sum(net.relays.values(), [])

    def revoke(via):
        return net.cli("delegate", "revoke", "--dir", "delegate", "Goma", "--office", via, show=True, must=False)

    if CONTROL:
        r = revoke("Bunia")
        time.sleep(6)
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    if not CONTROL:  # an online office hears of a change within about 3 s
        time.sleep(0.2)
        via = next((folder for folder in others if net.json("roster", "show", folder)["charter"] == 1), None)
        need(via, "every office had already heard of the charter")
        r = revoke(via)
    if r.returncode or "Published through" not in r.out:
        return None
    time.sleep(10)
    have = sum(net.office_in(folder, "Goma")["revoked"] for folder in relays)
    print(f"{have} of {len(relays)} relays have the revocation")
    net.send("HQ", "Goma", b"after the revocation")
    got = within(lambda: net.recv("Goma"), 10, step=0.2)
    if got:
        return f"revoke said 'Published', {have} relays have it, and Goma then read {got!r}"


run(test)
