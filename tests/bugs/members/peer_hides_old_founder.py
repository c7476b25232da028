"""As members/k3_relays_forget_old_founder, but the office has exchanged mail with a peer that is online. A founder's
whole folder is put back to when it was alone, while the other members are down and every relay has restarted. Its
growth was published, so it must accept nothing. The roster has gained 3,000 offices since, and its link has a round
trip of 100 ms. --control: the peer is switched off.
"""

import os
import shutil
import signal
from pathlib import Path

from rig.deployment import Deployment, post, state
from rig.node import configure
from rig.proxy import far_proxy
from rig.verdict import CONTROL, need, run, until, within


def send(sender, to):
    status, answer = post(sender, to, b"hello")
    return status == 202 and answer["id"]


def exchange(sender, to):
    id = until(lambda: send(sender, to), 60, "no send")
    until(lambda: state(sender, id)[0] == "delivered", 60, "no delivery")


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "A", "Away"):
        net.enrol(folder)
    net.run("HQ", "A")

    def addresses():
        return "--address", net.address(), "--api", net.address()

    net.cli("member", "add", "--dir", "HQ", "--own-address", net.address(), *addresses(), "--out", "unused")
    net.cli("member", "remove", "2", "--dir", "HQ")
    until(lambda: "has_company = false" in Path("HQ/member.toml").read_text(), 20, "it is not alone")
    exchange("HQ", "A"), exchange("A", "HQ")
    net.stop("HQ")
    shutil.copytree("HQ", "old")
    net.start("HQ")
    net.ready("HQ")
    for member in ("HQ3", "HQ4"):
        net.cli("member", "add", "--dir", "HQ", *addresses(), "--out", member)
        net.start(member)
    until(lambda: net.json("member", "list", "--dir", "HQ").get("failures_to_spare") == 1, 60, "no group", 0.2)
    exchange("HQ", "A"), exchange("A", "HQ")
    net.import_absent_offices(3000, "--office", "HQ")
    until(lambda: net.status("HQ").get("roster_published"), 60, "its growth is not published")
    for member in ("HQ", "HQ3", "HQ4"):
        net.stop(member, signal.SIGKILL)
    shutil.rmtree("HQ")
    os.rename("old", "HQ")
    for relay in net.all_relays():
        net.stop(relay)
        net.start(relay)
    net.ready("A")
    configure("HQ", far_proxy(3128, 0.05))
    post("A", "HQ", b"waiting for the office")
    if CONTROL:
        net.stop("A")
    net.start("HQ")
    if not within(lambda: net.processes["HQ"].poll() is not None, 90):
        return f"the founder serves alone on an old folder, and a send gives {post('HQ', 'Away', b'more')[0]}"
    need("put back from an old copy" in Path("HQ.log").read_text(), "it ended for another reason")


run(test)
