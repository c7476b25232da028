"""`send --key` of a large file was accepted by 0.5. After the upgrade the same bytes must give its id, and other bytes
of the same size must be refused. --control: the first send is made after the upgrade too.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.program import PROGRAM, cli, must, release
from rig.verdict import CONTROL, run


def test():
    first = PROGRAM if CONTROL else release("0.5")
    net = Network(2, 48, program=first)
    net.ready()
    (a, b), file, content = net.offices, net.home / "survey.pdf", os.urandom(9 * MIB)
    file.write_bytes(content)
    command = ["send", "--dir", a.dir, "--to", b.name, "--key", "k", "--channel", "c", "--wait", file]
    id = must(*command, program=first)
    net.down()
    net.start()
    if ((again := cli(*command)).returncode, again.out) != (0, id):
        return f"the same file exits {again.returncode}: {again.out} {again.err}"
    file.write_bytes(bytes([content[0] ^ 1]) + content[1:])
    if (other := cli(*command)).returncode != 1 or "other bytes" not in other.err:
        return f"other bytes exit {other.returncode}: {other.out} {other.err}"
    if (size := sum(it["bytes"] for it in a.json("GET", "/v1/messages")["messages"])) != len(content):
        return f"{size} bytes have been sent"


run(test)
