# Expected to fail at times: left under the old rules
"""Offices send just after a charter that says that two operators have one owner has been published through another.

--control: they wait until they have heard of it.
"""

import os

from rig.deployment import Deployment, post, state
from rig.verdict import CONTROL, run, until


def test():
    net = Deployment()
    net.found(("north", "south", "east", "west"))
    senders = [f"Camp {letter}" for letter in "ABCDEFGH"]
    for name in ("HQ", *senders):
        net.enrol(name)
    net.run("HQ", *senders)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "same-owner", "change.roster", "north", "south")
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    if CONTROL:
        until(
            lambda: all(net.json("roster", "show", name)["charter"] == 2 for name in senders), 60, "they did not hear"
        )
    ids = {name: post(name, "HQ", os.urandom(20_000))[1]["id"] for name in senders}
    until(lambda: all(state(name, id)[0] in ("delivered", "failed") for name, id in ids.items()), 60, "not settled")

    def breaches(name):
        net.cli("audit", "export", "--dir", name, "--out", f"{name}.ledgers")
        return "BREACH" in net.cli("audit", "check", f"{name}.ledgers", "--roster", "change.roster", must=False).out

    if count := sum(map(breaches, senders)):
        return f"after the merger was published, {count} of {len(senders)} messages left under the old rules"


run(test)
