"""Part of a file has arrived. Its sender is revoked and gets a successor while the recipient is off, so the recipient
never sees it as revoked. The part stays on its disk. Once the successor has sent the rest, the file is listed with no
`sender_revoked`. Control: the recipient starts before there is a successor, and erases the part.
"""

import os
import subprocess
from pathlib import Path

from rig.deployment import Deployment, api, inbox, post
from rig.node import configure
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def stored(folder):
    return api(folder, "GET", "/v1/status")[1]["store"]["inbox_bytes"]


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    configure("Bunia", "uplink_kbit_s = 20000")
    net.run("HQ", "Bunia", "Goma")
    need(post("Bunia", "Goma", os.urandom(20 * MIB))[0] == 202, "the file was not accepted")
    until(lambda: stored("Goma"), 120, "no part of the file arrives")
    net.stop("Bunia")
    need(not inbox("Goma"), "all of the file has come")
    net.stop("Goma")

    signing = "--dir", "delegate", "Bunia", "--office", "HQ"
    net.cli("delegate", "revoke", *signing)
    if not CONTROL:
        net.cli("delegate", "succeed", *signing, "--key", net.init_office("new"))
    net.start("Goma")
    net.ready("Goma")
    if within(lambda: not stored("Goma"), 15):
        return None
    kept = stored("Goma")

    Path("old.recovery").write_text(net.cli("key", "recovery", "--dir", "Bunia").out)
    net.cli("roster", "update", "--dir", "new", "delegate")
    subprocess.run(["cp", "-a", "Bunia/data", "new"], check=True)
    net.cli("key", "adopt", "--dir", "new", "--recovery-key", "old.recovery")
    net.start("new")
    marks = [entry["sender_revoked"] for entry in within(lambda: inbox("Goma"), 60)]
    return (
        f"the recipient keeps the part of a file that a revoked key sent, {kept // MIB} MiB, and then lists the whole "
        f"with `sender_revoked` as {marks}"
    )


run(test)
