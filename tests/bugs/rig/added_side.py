"""A network with no anchor is cut, and all its relays are with HQ. Each operator then adds more relays on Goma's side
than it had, in slots that were never filled. To those it looks like a founding, but they must make no quorum.

--control: no relay is added.
"""

import time

from rig.island import island, sh
from rig.verdict import CONTROL, need, within


def leaks(net, before_cut=lambda: None, before_start=lambda: None, once_added=lambda: None):
    there = island()
    net.found(each=3, host=lambda _: "10.9.0.2")
    operators, old = list(net.relays), net.all_relays()
    net.cli("roster", "export", "--dir", "delegate", "change.roster")
    for name in operators:
        net.cli("network", "change-operator", "change.roster", name, "--slots", 9)
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "delegate", "change.roster")
    net.prefix = dict.fromkeys(("HQ", *old), there)
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    net.cli("roster", "export", "--dir", "delegate", "whole.roster")
    before_cut()
    sh("ip", "link", "set", "v0", "down")
    if not CONTROL:
        for name, earlier in zip(operators, ("whole.roster", *operators), strict=False):
            net.cli("roster", "update", "--dir", name, earlier)
            net.relays[name] = [f"{name}-new{number}" for number in range(6)]
            for folder in net.relays[name]:
                net.cli("operator", "add", "--dir", name, "--relay-dir", folder, "--address", net.address())
        before_start()
        for folder in (*net.all_relays(), "Goma", "Bunia"):
            if folder in net.processes:
                net.stop(folder)
            net.cli("roster", "update", "--dir", folder, operators[-1])
            net.start(folder)
    once_added()
    revoke = net.cli("delegate", "revoke", "--dir", "delegate", "#2", "--office", "HQ", show=True)
    need("Published through" in revoke.out, "the true quorum did not publish")
    time.sleep(70)
    net.send("Goma", "Bunia", b"secret")
    if within(lambda: net.recv("Bunia"), 40, 0.5):
        return '70 s after "Published", the seized office read new mail, by way of added relays'
