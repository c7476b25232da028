"""The command of `recv --exec` hands its input to an importer in the background, and exits 0. The importer needs 3 s to
start. If the message has over 8 MiB, the guard kills it after a second, and still reports success.

--control: the message has 7 MiB.
"""

import os
from pathlib import Path

from rig.deployment import Deployment, state
from rig.office import MIB
from rig.program import PROGRAM, spawn
from rig.verdict import CONTROL, run, until, within

COMMAND = "touch began; setsid -f sh -c 'sleep 3; cat >draft && mv draft imported'"


def test():
    net = Deployment()
    net.found(each=3)
    for name in ("HQ", "Goma"):
        net.enrol(name)
    net.run("HQ", "Goma")
    id = net.send("Goma", "HQ", os.urandom((7 if CONTROL else 9) * MIB))
    spawn([PROGRAM, "recv", "--dir", "HQ", "--follow", "--exec", COMMAND])
    until(Path("began").exists, 240, "the command does not run")
    if not within(Path("imported").exists, 20) and state("Goma", id)[0] == "collected":
        return "the message is collected, and its importer was killed before it had read it"


run(test)
