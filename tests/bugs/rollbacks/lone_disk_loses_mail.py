# Expected to fail: is unknown to its sender, and never arrives
"""An office of one machine loses its disk while mail waits on it.

--control: it is only killed.
"""

import shutil

from rig.network import Network
from rig.verdict import CONTROL, run, within


def test():
    net = Network(offices=2)
    a, b = net.offices
    b.stop()
    id = a.send(b, b"only on this disk")
    a.kill()
    if not CONTROL:
        shutil.rmtree(a.data)
    a.start()
    b.start()
    net.ready()
    if not within(lambda: b.inbox() or a.state(id) == "failed", 60 if a.state(id) else 5):
        return "accepted mail is unknown to its sender, and never arrives"


run(test)
