# Expected to fail at times: crossed the link again
# Takes minutes.
"""An office on a thin link has a mailbox. It is off for 20 s while a large message is over half there, and its sender
stays on. The message must go on from its share log (P45), and not cross the link twice
(docs/internals/mailbox-protocol.md).

--control: it has no mailbox.
"""

import os
import time

from rig.mail import deliver
from rig.network import stopped_network
from rig.verdict import CONTROL, need, run, until


def test():
    net = stopped_network(offices=3)
    s, r, box = net.offices[0], net.offices[1], net.offices[2]
    r.configure("downlink_kbit_s = 2000")
    if not CONTROL:
        r.configure(f'mailbox = "{box}"')
    net.start()
    if not CONTROL:
        r.ready()

    def received():
        return r.get("/v1/status")["traffic"]["since_start"]["received_bytes"]

    need(deliver(s, r, os.urandom(2_000_000)), "not delivered")
    whole, id = received(), s.send(r, os.urandom(2_000_000))
    until(lambda: received() > whole * 1.8, 60, "it did not begin")
    r.kill()
    time.sleep(20)
    r.start()
    until(lambda: s.state(id) == "delivered", 180, "not delivered")
    first = received()
    time.sleep(30)
    print(
        f"A whole message takes {whole} bytes. 80% had come. After the start {first} came until delivery, and "
        f"{received()} by 30 s later."
    )
    return received() > whole * 0.9 and "the message crossed the link again from its start"


run(test)
