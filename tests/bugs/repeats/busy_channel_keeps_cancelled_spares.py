"""A large file is half delivered, with 4,096 notes queued behind it on its channel, and is cancelled by its id. That
must free the copies of the pieces that have arrived (docs/cli.md "cancel", docs/api.md "A full outbox").

--control: 4,000 notes.
"""

import os

from rig.network import Network
from rig.office import MIB
from rig.verdict import CONTROL, need, run, until


def test():
    net = Network(offices=2, relays=48)
    (a, b), path = net.offices, net.home / "file"
    a.restart("uplink_kbit_s = 30000")
    b.greet(a)
    path.write_bytes(os.urandom(100 * MIB))
    id = a.cli("send", "--to", b.name, path, show=True).out
    a.batch(b.name, [({}, b"note")] * (4000 if CONTROL else 4096))
    until(lambda: a.message(id)["pieces"]["arrived"] >= 3, 90, "no pieces arrive")
    early = [it["id"] for it in a.get("/v1/messages?state=delivered")["messages"][:3]]
    for _ in range(2):
        need(a.cli("cancel", id, show=True).returncode in (0, 5), "not cancelled")
    if kept := sum(bool(a.message(it)["content_type"]) for it in early):
        return f"{kept} of the first 3 pieces keep their spares after two cancels of the file"


run(test)
