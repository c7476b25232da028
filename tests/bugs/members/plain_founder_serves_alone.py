"""A plain office grows to three, publishes that, and accepts mail. All lose power, and the first machine's whole
folder is put back to when it was plain. It must stop, and its advice must bring the office back. --control: its
folder stays.
"""

import shutil
import signal
from pathlib import Path

from rig.deployment import Deployment, post
from rig.verdict import CONTROL, need, run, until, within


def send(member):
    status, answer = post(member, "Away", b"pay once", "key")
    return status == 202 and answer["id"]


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Away"):
        net.enrol(folder)
    net.run("HQ")
    net.stop("HQ")
    shutil.copytree("HQ", "old")
    net.start("HQ")
    net.ready("HQ")
    members = net.grow("HQ")
    first = until(lambda: send("HQ2"), 60, "no send")
    net.ready("HQ")
    until(lambda: all(net.status(it).get("roster_published") for it in members), 60, "its growth is not published")
    for member in members:
        net.stop(member, signal.SIGKILL)
    if not CONTROL:
        shutil.rmtree("HQ")
        Path("old").rename("HQ")
    for member in members:
        net.start(member)
    if not CONTROL:
        if not within(lambda: net.processes["HQ"].poll() is not None, 60):
            return f"the founder serves alone, and gives {send('HQ')} for the key of {first}"
        need("member replace 1" in Path("HQ.log").read_text(), "it ended for another reason")
        replace = "member", "replace", "1", "--dir", "HQ2", "--out", "new", "--api", net.address(), "--lose-mail"
        until(lambda: net.cli(*replace, must=False, timeout=200).returncode == 0, 120, "it is not replaced")
    if (again := within(lambda: send("HQ2"), 60)) != first:
        return f"the members give {again} for the key of {first}"


run(test)
