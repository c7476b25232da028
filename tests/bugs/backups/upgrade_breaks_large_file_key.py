"""`send --key K FILE` of over 8 MiB was accepted whole by 0.3. The same command after the upgrade does not give its
id.

--control: the first send is made after the upgrade too.
"""

import os
import time

from rig.network import Network
from rig.program import PROGRAM, cli, must, release
from rig.verdict import CONTROL, run, until


def test():
    first = PROGRAM if CONTROL else release("0.3")
    net = Network(offices=2, program=first)
    a, b = net.offices
    a.ready()
    file = net.home / "survey.bin"
    file.write_bytes(os.urandom(9 << 20))
    command = ["send", "--dir", a.dir, "--to", b.name, "--key", "survey-14", file]
    id = must(*command, program=first)
    until(lambda: sum(it["bytes"] for it in b.inbox()) == 9 << 20, 30, "it did not arrive")
    net.down()
    a, b = net.up()
    a.ready()
    again = cli(*command)
    time.sleep(3)
    print(id, "then", again.returncode, again.stdout, again.stderr, "in the inbox:", len(b.inbox()))
    if (again.returncode, again.out) != (0, id) or sum(it["bytes"] for it in b.inbox()) != 9 << 20:
        return f"the same file under the same key exits {again.returncode}: {again.err}"


run(test)
