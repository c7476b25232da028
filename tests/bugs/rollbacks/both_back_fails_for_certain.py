"""A message is queued when its sender is backed up. It is then collected. Both offices lose their disks.

The backup is restored after the message's deadline. --control: the recipient keeps its disk.
"""

import shutil
import time

from rig.deployment import Deployment, api, inbox, post, state
from rig.verdict import CONTROL, need, run, say, until


def take(name):
    ids = [it["id"] for it in until(lambda: inbox(name), 60, "no mail")]
    need(api(name, "POST", "/v1/collect", {"ids": ids})[0] == 204, "no collect")


def test():
    net = Deployment()
    net.found()
    for name in ("HQ", "Goma", "Juba"):
        net.enrol(name)
    net.run("HQ", "Goma", "Juba")
    hello = post("Goma", "Juba", b"hello")[1]["id"]
    take("Juba")
    until(lambda: state("Goma", hello)[0] == "collected", 30, "no first contact")
    net.stop("Juba")
    net.stop("Goma")
    net.start("Goma")
    net.ready("Goma")
    time.sleep(5)
    id = api("Goma", "POST", "/v1/messages?to=Juba&deadline_s=20", b"pay once")[1]["id"]
    expires = time.monotonic() + 20
    net.cli("backup", "--dir", "Goma", "--out", "goma.backup")
    net.start("Juba")
    take("Juba")
    until(lambda: state("Goma", id)[0] == "collected", 30, "it was not collected")
    for name in ("Goma",) if CONTROL else ("Goma", "Juba"):
        net.stop(name)
        shutil.rmtree(f"{name}/data")
    time.sleep(max(0, expires + 2 - time.monotonic()))
    net.cli("restore", "--dir", "Goma", "goma.backup")
    for name in ("Goma",) if CONTROL else ("Goma", "Juba"):
        net.start(name)
    until(lambda: state("Goma", id)[0] in ("failed", "collected"), 60, "it did not settle")
    say(state("Goma", id))
    if state("Goma", id)[0] == "failed" and not state("Goma", id)[2]:
        return "a collected message reads `failed`, with no `maybe_delivered`"


run(test)
