"""`send --key` has handed a large file over. It is repeated, and the file is touched while it is being hashed. `send`
must not say that it will not arrive whole and advise a second copy (P3, P76). --control: no touch.
"""

import os
import subprocess

from rig.network import Network
from rig.office import MIB
from rig.program import spawn
from rig.verdict import CONTROL, need, run


def test():
    net = Network(2, 48)
    (a, b), path = net.offices, net.home / "file"
    path.write_bytes(os.urandom(40 * MIB))
    send = ["send", "--to", b.name, "--key", "k", "--wait", path]
    first = a.cli(*send)
    need(first.returncode == 0, "not delivered")
    again = spawn(a.command(*send), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE)
    while again.poll() is None and not CONTROL:
        path.touch()
    if "will not arrive" in (words := again.communicate()[1].decode()):
        return f"`send` exits {again.returncode} ({words}) for a file that reads {a.fate(first.out)}"


run(test)
