"""The recipient has saved a held file, and its deadline passes before the receipt is back. The same `send` is repeated
during a read error of the sender's `bodies` that passes. The file must be saved once (P3, P73, P125).

--control: no read error.
"""

import os

from rig.disks import bad_sector
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until, within


def test():
    net = Network(offices=3, relays=48)
    (a, b, box), path, out = net.offices, net.home / "file", net.home / "out"
    b.use_mailbox(box, a)
    path.write_bytes(os.urandom(10 * MIB))
    send = ["send", "--to", b.name, "--deadline", "30", "--wait", "--timeout", "1", path]
    a.await_state(a.cli(*send).out.split()[0], "held")
    a.stop()
    b.start()
    until(lambda: len(b.inbox()) == 1, 60, "it did not arrive")
    need(b.cli("recv", "--out", out).returncode == 0, "not saved")
    b.stop()
    box.stop()
    env, flag = bad_sector(a, 0)
    a.start(**env, BAD_DISK="1")
    until(lambda: len(a.get("/v1/messages?state=overdue")["messages"]) == 1, 90, "it is not overdue")
    if not CONTROL:
        flag.touch()
    a.cli(*send, show=True)
    flag.unlink(missing_ok=True)
    box.start()
    b.start()
    within(lambda: len(b.inbox()) == 1, 25)
    b.cli("recv", "--out", out)
    if len(saved := sorted(it.name for it in out.glob("file*"))) != 1:
        return f"the file was saved twice: {saved}"


run(test)
