# Expected to fail: that nobody had listed is marked `redelivered`
"""A message arrives, and its recipient is killed before any client has listed the inbox.

--control: it is not killed.
"""

from rig.network import Network
from rig.verdict import CONTROL, run


def test():
    net = Network(offices=2)
    a, b = net.offices
    a.await_state(a.send(b, b"never shown"), "delivered")
    if not CONTROL:
        b.kill()
        b.start()
    if b.inbox()[0]["redelivered"]:
        return "a message that nobody had listed is marked `redelivered`"


run(test)
