"""A message is queued when its sender is backed up. It is then collected. Both offices lose their disks.

The sender's successor restores the backup, and the recipient comes back later on an empty disk.
--control: the sender keeps its key.
"""

import shutil
import time
from pathlib import Path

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
    id = post("Goma", "Juba", b"pay once")[1]["id"]
    net.cli("backup", "--dir", "Goma", "--out", "goma.backup")
    Path("goma.recovery").write_text(net.cli("key", "recovery", "--dir", "Goma").out)
    net.start("Juba")
    take("Juba")
    until(lambda: state("Goma", id)[0] == "collected", 30, "it was not collected")
    for name in ("Goma", "Juba"):
        net.stop(name)
        shutil.rmtree(f"{name}/data")
    sender = "Goma" if CONTROL else "Goma2"
    if not CONTROL:
        net.cli("delegate", "succeed", "--dir", "delegate", "Goma", "--key", net.init_office(sender), "--office", "HQ")
        net.cli("roster", "update", "--dir", sender, "delegate")
    net.cli("restore", "--dir", sender, *([] if CONTROL else ["--recovery-key", "goma.recovery"]), "goma.backup")
    net.start(sender)
    net.ready(sender)
    time.sleep(5)
    net.start("Juba")
    again = until(lambda: inbox("Juba"), 60, "it did not come again")
    say(again)
    if not again[0]["redelivered"]:
        return "a collected message was shown again with no `redelivered`"


run(test)
