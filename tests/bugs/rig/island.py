"""Two offices that are cut off together with two operators, while the rest learn that those have one owner.

Control: the charter is published before the cut. Policy 2 spies and 1 jammer, 6 relays each. With --full: the default
policy, and 102 relays.
"""

import os
import subprocess
import sys
import time

from rig.deployment import Deployment
from rig.verdict import CONTROL, until, within


def sh(*a):
    subprocess.run(a, check=True)


def island():
    """A second network namespace behind the link v0. Gives the command that runs another there."""
    holder = subprocess.Popen(["unshare", "-n", "sleep", "600"])
    until(
        lambda: os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net"),
        5,
        "no namespace",
        step=0.2,
    )
    there = ["nsenter", "-t", str(holder.pid), "-n"]
    sh("ip", "link", "add", "name", "v0", "type", "veth", "peer", "name", "v1", "netns", str(holder.pid))
    sh("sh", "-c", "ip addr add 10.9.0.1/24 dev v0; ip link set v0 up")
    sh(*there, "sh", "-c", "ip link set lo up; ip addr add 10.9.0.2/24 dev v1; ip link set v1 up")
    return there


def leaks_after(seconds, others=("east", "west")):
    """Whether a message that is sent so long after the cut and the merger goes wholly through the one owner."""
    net = Deployment()
    full = "--full" in sys.argv
    there = island()
    net.found(
        ("north", "south", "east") if full else ("north", "south", *others),
        34 if full else 6,
        None if full else (2, 1),
        host=lambda op: "10.9.0.2" if op in ("north", "south") else "10.9.0.1",
    )
    for folder in ("Goma", "Bunia", *net.relays["north"], *net.relays["south"]):
        net.prefix[folder] = there
    for folder in ("HQ", "Goma", "Bunia"):
        net.enrol(folder)
    net.run("HQ", "Goma", "Bunia")
    time.sleep(5)
    net.cli("roster", "export", "--dir", "HQ", "change.roster")
    net.cli("network", "same-owner", "change.roster", "north", "south")
    net.cli("network", "sign", "change.roster", "--dir", "root", "--yes")
    if CONTROL:
        net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
        time.sleep(8)
    sh("ip", "link", "set", "v0", "down")
    if not CONTROL:
        net.cli("roster", "update", "--dir", "HQ", "change.roster", show=True)
    time.sleep(seconds)
    print("Goma's rules_confirmed:", net.status("Goma").get("rules_confirmed"))
    id = net.send("Goma", "Bunia", os.urandom(20000))
    within(lambda: net.message("Goma", id).get("state") == "delivered", 15, step=0.2)
    m = net.message("Goma", id)
    print(m["state"], m["reason"], m["exposure"])
    net.cli("audit", "export", "--dir", "Goma", "--out", "goma.ledgers")
    r = net.cli("audit", "check", "goma.ledgers", "--roster", "change.roster", must=False, show=True)
    return "BREACH" in r.out and m["state"] == "delivered"
