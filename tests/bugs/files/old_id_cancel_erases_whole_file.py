"""A large file fails halfway at its deadline, and the same `send` sends it again, under a new id. The failed id is then
cancelled. The recipient loses its disk, and the file must be sent again (P30, P83).

--control: nothing is cancelled.
"""

import os

from rig.files import has_whole
from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, say, until, within


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    a.restart("uplink_kbit_s = 15000")
    b.greet(a)
    path.write_bytes(os.urandom(40 * MIB))
    send = ["send", "--to", b.name, "--deadline", "20", "--wait", path]
    first = a.cli(*send, timeout=200, show=True)
    need(first.returncode == 4, "it did not fail")
    a.restart("uplink_kbit_s = 1000000")
    a.ready()
    until(lambda: not a.get("/v1/messages?state=overdue")["messages"], 60, "it does not settle")
    again = until(lambda: (it := a.cli(*send, show=True)).returncode == 0 and it, 100, "it is not finished")
    old, new = first.out.split()[0], again.out.split()[0]

    def is_whole():
        return has_whole(b, new, path.read_bytes())

    need(is_whole(), "it is not whole")
    code = None if CONTROL else (a.cli("cancel", old).returncode, a.call("DELETE", f"/v1/messages/{old}")[0])
    say(a.fate(new))
    b.wipe()
    if not within(is_whole, 40, 1):
        return f"a delivered file is lost with the recipient's disk: cancel gave {code}, and it reads {a.fate(new)}"


run(test)
