"""A slow worker's lease lapses and a second worker claims the message. The first shuts down and releases, as
docs/api.md says. A third worker now gets it while the second's lease has an hour to run. Control: the first does
not release.
"""

import time

from rig.mail import deliver
from rig.network import Network
from rig.verdict import CONTROL, need, run


def test():
    net = Network(offices=2)
    net.ready()
    a, b = net.offices
    one, two, three = (b.scoped(name, "--can", "read").token for name in ("one", "two", "three"))
    deliver(a, b, b"pay 100")
    deliver(a, b, b"pay 200")

    def claim(who, seconds):
        return [it["id"] for it in b.json("POST", f"/v1/inbox/claim?lease_s={seconds}", token=who)["messages"]]

    held = claim(one, 1)
    time.sleep(1.5)
    second = claim(two, 3600)
    need(second, "no second claim")
    if not CONTROL:
        b.json("POST", "/v1/inbox/release", {"ids": held}, token=one)
    if third := claim(three, 3600):
        return f"worker two holds {second} for an hour, and worker three got {third}"


run(test)
