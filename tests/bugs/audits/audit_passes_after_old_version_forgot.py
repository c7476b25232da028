"""An office of 0.4 forgets a ledger by `ledger_retention_days`, and is upgraded. Its export for that ledger's day
passes without it. Days pass as if all machines had slept. Control: it is upgraded before it forgets, and the export
fails.
"""

import os
import struct
import time
from pathlib import Path

from rig.deployment import api
from rig.disks import library
from rig.mixed import Mixed
from rig.node import configure
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, say, until


def test():
    net, shim = Mixed(release("0.4")), library("slept.c")
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.cli("roster", "export", "--dir", "delegate", "agency.roster")
    configure("Goma", "ledger_retention_days = 1")
    slept = os.open("slept", os.O_CREAT | os.O_RDWR)
    os.pwrite(slept, bytes(8), 0)
    os.environ.update(LD_PRELOAD=shim, SLEPT=os.path.abspath("slept"))
    net.run("HQ", "Goma")
    day, id = time.strftime("%Y-%m-%d", time.gmtime()), net.send("Goma", "HQ", b"x")
    until(lambda: net.recv("HQ"), 30, "not delivered")
    until(lambda: net.message("Goma", id)["state"] == "collected", 30, "not collected")

    def upgrade():
        net.upgrade(*net.all_relays(), "HQ", "Goma")
        net.ready("Goma")

    CONTROL and upgrade()
    for days in (1, 2, 3, 4):
        os.pwrite(slept, struct.pack("q", days * 86400), 0)
        time.sleep(4)
        net.send("Goma", "HQ", b"stores the running time")
        net.stop("Goma")
        net.start("Goma")
        net.ready("Goma")
    until(lambda: api("Goma", "GET", f"/v1/messages/{id}")[0] == 404, 30, "it was not forgotten", 1)
    CONTROL or upgrade()
    say(api("Goma", "GET", "/v1/audit/coverage"), time.time())
    period = "--from", day
    net.cli("audit", "export", "--dir", "Goma", *period, "--out", "export", show=True)
    need(id not in Path("export").read_text(), "the export has it")
    check = "audit", "check", "export", "--roster", "agency.roster", *period
    if net.cli(*check, program=PROGRAM, must=False, show=True).returncode == 0:
        return "the export of a day whose ledger 0.4 forgot passes"


run(test)
