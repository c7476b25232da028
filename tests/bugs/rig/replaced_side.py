"""Goma's side of a cut has two operators of five. The other three replace all their relays, which still run with HQ, by
new ones on Goma's side, and the old relays there restart. HQ publishes Bunia's revocation by the true quorum. Goma must
not go on writing to Bunia by the new one. The network has no anchor.

--control: no relay is replaced.
"""

import time
from pathlib import Path

from rig.deployment import Deployment
from rig.island import island, sh
from rig.verdict import CONTROL, need, within


def leaks(old_relays_forget):
    net, there, far = Deployment(), island(), ("east", "west", "centre")
    net.found(("north", "south", *far), host=lambda name: "10.9.0.2" if name in far else "10.9.0.1")
    net.prefix = dict.fromkeys(("HQ", *(relay for name in far for relay in net.relays[name])), there)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    need(within(lambda: net.status("HQ")["roster_published"], 60, 0.2), "the relays did not settle")
    sh("ip", "link", "set", "v0", "down")
    if not CONTROL:
        for name, earlier in zip(far, ("delegate", *far), strict=False):
            net.cli("roster", "update", "--dir", name, earlier)
            net.relays[name] = [f"{name}-new{slot}" for slot in range(6)]
            for slot, folder in enumerate(net.relays[name]):
                net.cli("operator", "replace", "--dir", name, slot, "--relay-dir", folder, "--address", net.address())
        for folder in net.all_relays():
            if folder in net.processes:
                net.stop(folder)
                if old_relays_forget:
                    Path(folder, "voters").unlink(missing_ok=True)
            net.cli("roster", "update", "--dir", folder, far[-1])
        for folder in net.all_relays():
            net.start(folder)
    revoke = net.cli("delegate", "revoke", "--dir", "delegate", "#2", "--office", "HQ", show=True)
    need("Published through" in revoke.out, "the true quorum did not publish")
    time.sleep(70)
    net.send("Goma", "Bunia", b"secret")
    if within(lambda: net.recv("Bunia"), 15, 0.5):
        return '70 s after "Published", the seized office read new mail, by way of new relays'
    why = net.status("Goma")["why_not"]
    if "no anchor" not in why or not CONTROL and "no quorum of the earlier ones" not in why:
        return f"Goma does not say why its mail waits: {why}"
