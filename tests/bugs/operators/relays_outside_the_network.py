"""A relay's slot is vacated while it runs, and a new relay cannot reach the others. Neither may pass `doctor`, while
a relay that serves does. --control: the slot stays, and the new relay is let through.
"""

import subprocess

from rig.deployment import Deployment
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Deployment()
    net.found()
    net.enrol("HQ")
    net.run("HQ")

    def passes(relay):
        return net.cli("doctor", "--dir", relay, must=False).returncode == 0

    until(lambda: passes("north-r0") and passes("north-r1"), 60, "a sound relay fails `doctor`")
    if not CONTROL:
        net.cli("operator", "vacate", "--dir", "north", 0, "--office", "HQ")
        if not within(lambda: not passes("north-r0"), 90):
            return "a vacated relay passes `doctor`"

    # The firewall stops the new relay's own connections, so nobody hears of it. Those of `doctor` pass.
    address = net.address()
    net.stop("north-r2")
    net.cli("operator", "replace", "--dir", "north", 2, "--relay-dir", "north-new", "--address", address)
    if not CONTROL:
        rules = "table ip cut { chain out { type filter hook output priority 0; meta skgid 77 ct state new drop; }; }"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    net.relays["north"].append("north-new")
    net.prefix["north-new"] = ["setpriv", "--regid", "77", "--clear-groups"]
    net.start("north-new")
    del net.prefix["north-new"]
    until(lambda: "relay started" in open("north-new.log").read(), 30, "the new relay did not start")
    if within(lambda: passes("north-new"), 20) != CONTROL:
        return f"`doctor` says of the new relay: {net.cli('doctor', '--dir', 'north-new', must=False).out}"
    need(passes("north-r1"), "a sound relay fails `doctor`")


run(test)
