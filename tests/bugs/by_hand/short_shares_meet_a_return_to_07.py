# Expected to fail at times: the message waits
"""An office goes back to its store from 0.7 while short shares are on their way to it. It needs only two minutes.
--control: the root never chooses short shares.
"""

import os
import shutil
import time
from signal import SIGKILL

from rig.mixed import Mixed
from rig.node import configure
from rig.office import MIB
from rig.program import release
from rig.upgrade import client
from rig.verdict import CONTROL, need, run, until


def choose_short_shares(net):
    net.cli("roster", "export", "--dir", "HQ", "short.roster")
    net.upgrade("short.roster")
    net.cli("network", "set-policy", "short.roster", "--sharing", "short")
    net.cli("network", "sign", "short.roster", "--dir", "root", "--yes")
    net.cli("roster", "update", "--dir", "HQ", "short.roster")
    until(lambda: net.json("roster", "show", "Goma").get("sharing") == "short", 60, "Goma lags")


def test():
    net = Mixed(release("0.7"), states_voters=False)
    net.found()
    for name in "HQ", "Goma":
        net.enrol(name)
    configure("HQ", "uplink_kbit_s = 8000")
    net.upgrade("root", "HQ")
    net.run("HQ", "Goma")
    net.stop("Goma")
    shutil.copytree("Goma", "copy")
    net.upgrade("Goma")
    net.start("Goma")
    if not CONTROL:
        choose_short_shares(net)
    hq, goma = client("HQ"), client("Goma")
    hq.greet(goma)

    id = hq.insist("Goma", body := os.urandom(4 * MIB))
    until(lambda: goma.metric("received_bytes") > MIB, 60, "it does not leave")
    net.stop("Goma", SIGKILL)
    shutil.copy("Goma/roster", "copy/roster")
    shutil.rmtree("Goma")
    os.rename("copy", "Goma")
    net.upgraded.remove("Goma")
    net.start("Goma")
    began = time.monotonic()
    need(goma.take(1, 240) == [(id, body)], "the message does not arrive")
    if (wait := time.monotonic() - began) > 30:
        return f"the message waits {wait:.0f} s"


run(test)
