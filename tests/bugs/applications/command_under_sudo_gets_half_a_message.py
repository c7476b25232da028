"""The command of `recv --exec` runs its importer as another user, as `sudo -u` does, so `recv` may not signal that.
`recv` is stopped while the importer reads a message of 9 MiB. The importer must get all of it, or no end of input.

--control: the importer runs as the user of `recv`.
"""

import os
from pathlib import Path

from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, run, until, within

IMPORTER = "touch began; until [ -e go ]; do sleep 0.1; done; wc -c >count && mv count imported"


def test():
    net = Network(2, 48)
    a, b = net.offices
    net.ready()
    (work := net.home / "work").mkdir()
    work.chmod(0o777)
    os.chdir(work)
    deliver(a, b, os.urandom(9 * MIB))
    as_other = "" if CONTROL else "setpriv --reuid 4321"
    recv = b.command("recv", "--exec", f"{as_other} sh -c '{IMPORTER}'")
    recv = spawn(["setpriv", "--bounding-set", "-kill", "--inh-caps", "-kill", *recv])
    until(Path("began").exists, 60, "the command is not run")
    recv.terminate()
    recv.wait()
    within(Path("imported").exists, 2)
    Path("go").touch()
    if within(Path("imported").exists, 5) and (count := int(Path("imported").read_text())) != 9 * MIB:
        return f"the importer takes part of a message for all: {count} of {9 * MIB} bytes"


run(test)
