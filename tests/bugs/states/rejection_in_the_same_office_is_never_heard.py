"""Staff write to colleagues by sending to their own office. Such a message is rejected, and must then read `rejected`.
--control: it goes to another office.
"""

from rig.files import outbox_mib
from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, run, within


def test():
    net = Network(2, 48)
    net.ready()
    here, there = net.offices[0], net.offices[CONTROL]
    id = deliver(here, there, b"for a colleague")
    there.json("POST", "/v1/collect", {"ids": [id], "rejected": "not mine"})
    if not within(lambda: here.fate(id) == ("rejected", "not mine"), 30):
        return f"rejected mail still reads `{here.state(id)}`, and the outbox holds {outbox_mib(here) * 1024:.0f} KiB"


run(test)
