"""Bunia has had a successor, part of whose file is at Goma. Goma is restored from a fresh backup, with the copy
of its roster that was kept from before the succession. Until it has caught up, the successor's key looks ended.

--control: the copy of the roster is fresh.
"""

import os
import shutil

from rig.deployment import Deployment, api, inbox, post, state
from rig.node import configure
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Deployment()
    net.found()
    for folder in ("HQ", "Bunia", "Goma"):
        net.enrol(folder)
    net.run("HQ", "Goma")
    shutil.copy("Goma/roster", "kept.roster")
    net.cli("delegate", "succeed", "--dir", "delegate", "Bunia", "--office", "HQ", "--key", net.init_office("new"))
    net.cli("roster", "update", "--dir", "new", "delegate")
    configure("new", "uplink_kbit_s = 20000")
    net.start("new")
    net.ready("new")
    id = post("new", "Goma", os.urandom(20 * MIB))[1]["id"]
    until(lambda: api("new", "GET", f"/v1/messages/{id}")[1].get("bytes_arrived"), 120, "no part of the file arrives")
    net.stop("new")
    need(not inbox("Goma"), "all of the file has come")
    net.cli("backup", "--dir", "Goma", "--out", "goma.backup")
    net.stop("Goma")

    shutil.rmtree("Goma/data")
    if not CONTROL:
        shutil.copy("kept.roster", "Goma/roster")
    net.cli("restore", "--dir", "Goma", "goma.backup")
    net.start("Goma")
    net.ready("Goma")
    configure("new", "uplink_kbit_s = 1000000")
    net.start("new")
    until(lambda: state("new", id)[0] in ("delivered", "failed"), 120, "the file has no end")
    if not inbox("Goma"):
        return f"the file of the key in force does not arrive, and reads {state('new', id)}"


run(test)
