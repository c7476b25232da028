"""One sector of a queued message cannot be read. No mail of that priority reaches that recipient again, in any
channel.
"""

import os
import time

from rig.disks import bad_sector, flip
from rig.network import Network
from rig.program import cli
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.ready()
    b.ready()
    b.stop()
    harmed = a.send(b, os.urandom(20000), "&channel=reports")
    others = [
        a.send(b, os.urandom(20000), f"&channel={channel}") for channel in ["reports", "orders", "stock", "staff"]
    ]
    a.stop()
    env, flag = bad_sector(a, 4096)
    if CONTROL:
        flip(a, 5000)
    else:
        flag.touch()  # The control has wrong bytes in that sector, and no read error.
    b.start()
    a.start(**env)
    a.ready()
    b.ready()
    time.sleep(3)
    others += [a.send(b, b"new mail", f"&channel={channel}") for channel in ["reports", "orders", "new"]]
    within(lambda: all(a.state(it) == "delivered" for it in others), 60, 0.5)
    status, doctor = a.get("/v1/status"), cli("doctor", "--dir", a.dir)
    backup = cli("backup", "--dir", a.dir, "--out", f"{a.dir}.backup")
    print("harmed:", a.fate(harmed), "; others:", [a.fate(it) for it in others])
    print(
        "warnings:",
        status["warnings"],
        "; doctor exits",
        doctor.returncode,
        "; backup exits",
        backup.returncode,
        backup.stderr[-200:],
    )
    if stuck := [it for it in others if a.state(it) != "delivered"]:
        return f"{len(stuck)} of {len(others)} sound messages are stuck after 60 s as {a.fates(stuck)}"


run(test)
