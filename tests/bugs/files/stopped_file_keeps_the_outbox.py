"""A large file is cancelled when its start has arrived. Nobody can collect that, so its spare must go
(P32, P150). Once the same `send` has succeeded, the file must outlast its recipient's disk, even after a cancel
that comes too late (P30).

--control: nothing is cancelled.
"""

import os

from rig.files import await_part, has_whole, outbox_mib
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=2)
    (a, b), path = net.offices, net.home / "file"
    a.restart("uplink_kbit_s = 20000")
    path.write_bytes(os.urandom(40 * MIB))
    send = ["send", "--to", b.name, path, "--wait"]
    b.stop()
    id = a.cli(*send, "--timeout", "1", timeout=200).out.split()[0]
    b.start()
    await_part(a, id)
    if not CONTROL:
        a.cli("cancel", id)
        if not within(lambda: outbox_mib(a) == 0, 30):
            return f"{outbox_mib(a)} MiB of a cancelled file are kept"
    a.restart("uplink_kbit_s = 1000000")
    until(lambda: not a.get("/v1/messages?state=overdue")["messages"], 120, "the cancel does not settle")
    need((again := a.cli(*send, timeout=200)).returncode == 0, "it is not sent again")
    if not CONTROL:
        need(a.cli("cancel", again.out).returncode == 1, "the cancel was not too late")
    b.wipe()
    if not within(lambda: has_whole(b, again.out, path.read_bytes()), 120, 1):
        return "a delivered file is lost with the recipient's disk"


run(test)
