"""An office loses power with a large message 90% there. Its sender hands that to the mailbox, and ends its shift. The
office returns, gets the message from its mailbox and collects it. Its share log must then be erased (P152, P150).

--control: the sender stays on.
"""

import os
import time

from rig.network import stopped_network
from rig.verdict import CONTROL, run, until, within


def test():
    net = stopped_network(offices=3)
    s, r, box = net.offices[0], net.offices[1], net.offices[2]
    r.configure("downlink_kbit_s = 3000")
    r.configure(f'mailbox = "{box}"')
    net.start()
    r.ready()

    def logs():
        return [f.stat().st_size for f in (r.data).glob("arriving-*")]

    id = s.send(r, os.urandom(2_000_000))
    until(lambda: sum(logs()) > 6_500_000, 60, "it did not begin")
    r.kill()
    until(lambda: s.state(id) == "held", 60, "not held")
    if not CONTROL:
        s.stop()
    r.start()
    until(r.inbox, 120, "not delivered", 0.5)
    r.collect(id)
    within(lambda: not logs(), 40, 1)
    left = logs()
    r.stop()
    r.start()
    time.sleep(10)
    return (
        left and f"40 s after the collect, data/arriving-* has {left} bytes of its shares, and after a restart {logs()}"
    )


run(test)
