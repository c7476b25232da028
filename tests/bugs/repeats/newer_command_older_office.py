"""The program is upgraded, and the office of 0.4 has yet to restart. `send --wait` of a large file must exit 0 once
that is delivered (P75, P77). --control: the offices have restarted.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.program import release
from rig.verdict import CONTROL, run


def test():
    net = Network(2, 48, program=release("0.4"))
    (a, b), path = net.offices, net.home / "file"
    if CONTROL:
        a.restart()
        b.restart()
    net.ready()
    path.write_bytes(os.urandom(9 * MIB))
    sent = a.cli("send", "--to", b.name, "--wait", path, show=True)
    if sent.returncode:
        return f"`send` exits {sent.returncode} ({sent.err}) for a file that reads {a.fate(sent.out)}"


run(test)
