"""A snapshot undoes a start of an office. It then starts with no link, and again with one. It must say that it has gone
back (P131).

--control: its first start after the rollback has a link.
"""

import signal

from rig.disks import roll_back, snapshot
from rig.network import Network
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2)
    office = net.offices[0]
    office.stop()
    copy = snapshot(office)
    office.start()
    office.ready()
    office.stop()
    roll_back(office, copy)
    if not CONTROL:
        net.signal_relays(signal.SIGSTOP)
        office.start()
        office.stop()
        net.signal_relays(signal.SIGCONT)
    office.start()
    office.ready()
    if not within(lambda: "store_rolled_back" in {it["kind"] for it in office.get("/v1/status")["warnings"]}, 10):
        return "the rollback gives no warning"


run(test)
