"""`recv --follow --exec` is a container's first process, and its command reads only the first line of each file.

It must leave no processes behind. --control: the files have 7 MiB, and not 9.
"""

from rig.mail import deliver
from rig.network import Network
from rig.office import MIB
from rig.program import family, spawn
from rig.verdict import CONTROL, run, until, within


def test():
    net = Network(2, 48)
    net.ready()
    field, hq = net.offices
    for _ in range(8):
        deliver(field, hq, b"survey\n" + bytes((7 if CONTROL else 9) * MIB))
    recv = hq.command("recv", "--follow", "--exec", "read title")
    container = spawn(["unshare", "--pid", "--fork", "--mount-proc", *recv])
    until(lambda: not hq.inbox(), 120, "the files are not collected")
    if not within(lambda: len(family(container.pid)) == 2, 5):
        return f"8 files have left {len(family(container.pid)) - 2} dead processes"


run(test)
