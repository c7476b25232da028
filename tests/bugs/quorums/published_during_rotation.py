"""A revocation signed just as the delegate's key is rotated reads "Published through the office", though every relay
refused it. That office hears nothing for a second or two. Control: the revocation comes 6 s before the charter.
"""

import threading
import time

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, run, within


def test():
    net = Deployment()
    net.prefix["Bunia"] = island()
    net.found(host=lambda _: "10.9.0.1")
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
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
    sh("tc", "qdisc", "add", "dev", "v0", "root", "pfifo", "limit", "0")
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    time.sleep(0.2)
    need(net.json("roster", "show", "Bunia")["charter"] == 1, "Bunia had already heard of the charter")
    threading.Timer(1, sh, ["tc", "qdisc", "del", "dev", "v0", "root"]).start()
    if not CONTROL:
        r = revoke("Bunia")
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
