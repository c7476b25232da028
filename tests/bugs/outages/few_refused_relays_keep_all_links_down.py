# Takes minutes.
"""A proxy accepts the office's login, but answers 407 for 8 of 96 relays, which this account may not reach.

Then its connections break, as at a restart. The office must link again at once. --control: it answers 403 for those.
"""

import time

from rig.network import Network
from rig.proxy import far_proxy
from rig.verdict import CONTROL, run, until, within


def test():
    a, b = Network(offices=2, relays=96).offices
    ports, breakers = [], []

    def refusal(port):
        if port not in ports:
            ports.append(port)
        return ports.index(port) >= 88 and (403 if CONTROL else 407)

    a.restart(far_proxy(7599, 0, refusal=refusal, on_tunnel=breakers.append).replace("//", "//office:password@"))
    until(lambda: len(ports) == 96, 60, "the office does not dial every relay")
    a.ready()
    time.sleep(70)
    for break_it in list(breakers):
        break_it()
    id = b.send(a, b"note")
    if not within(lambda: b.state(id) == "delivered", 30):
        return f"in 30 s it gets {len(breakers) - 88} links and no mail, though the proxy lets it reach 88 relays"


run(test)
